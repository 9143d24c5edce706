# A restore revived an admin token that had been rotated

**Found by** an independent tester (a model) of the operator's tools. `token rotate` ran after a backup. After a restore with the archive and `token enable --all`, the token from before the rotation had every right again.

**Cause.** An archive replays every revocation, so `--all` seems safe after it. But `admin.token` is not in the log, and the restore takes it from the backup.

**Fix.** `--all` leaves out every admin's token that is named `admin`, and says so. That also covers those of earlier restores. An operator who wants one gives its id.

**Considered.** Saving a rotation in the log, but it must work while the log is down. Dropping the token at the restore, but requests for approval name it, and hosts that restore with different releases must write the same ledger.

**Test.** `BackupIT`.

**Cost.** A program that uses the old `admin.token` after a restore needs one more command.
