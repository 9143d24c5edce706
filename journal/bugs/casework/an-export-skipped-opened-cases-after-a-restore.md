# After a restore, an export skipped cases that analysts had opened

**Found by** an independent tester (a model) of the fixes to casework and feeds.

**How it showed.** A target was ahead of a backup by two opened cases and nothing else. Of three that were opened on the restored cluster it got one, and `export --once` exited 0.

**Cause.** [The fix that listed such cases](the-feed-lacks-cases-from-weak-alerts.md) gave the exporter a plain position. The last alert vouches for other cases, but an opening raises none.

**Fix.** That part of the cursor has the restore's mark even with `plain`, and the exporter stores it as it came. So the cluster refuses it.
A fingerprint of the last case was considered and dropped: both clusters may open the same alert at the same position, after different ones.

**Tests.** `CasePagesTest.aPlainCursorsOpeningBeyondTheBackupIsRefused` and `ExporterTest.aTargetThatIsAheadOfARestoreOnlyInOpenedCasesIsRefused`.
