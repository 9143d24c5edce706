# After an upgrade, every earlier admin could weaken a finding alone

**Found by** a review (by a model) of the project's own record. [The decision](../../who-may-add-transfers.md) had admitted it, and the changelog left it to a manual step.

**How it showed.** It was read, and not run. Under second approvals, the beginning of format 6 lists all admins' tokens in `submitters`, so that no hub is cut off. A person on that list can make an account busy with six made-up transfers.

**Cause.** Nothing in the log tells people from programs, and nothing made anyone say which is which.

**Fix.** In format 7 the list counts only if a change has set it, which takes two names. So that no running hub is cut off, `upgrade --finish` refuses until then, and says why.
A restore begins in format 7, so there a listed token gets 403 until two names have set the rule. The ledger applies the log as before.

Emptying the list by an event of the ledger's own would have given a restored cluster other rules than its backup. Emptying it without one would have changed a version that the shards have stored.

**Tests.** `TextRulesTest`, and `KilledWithArchiveIT` on the stored clusters of 0.2.0 and 0.3.0.

**Cost.** One more step, in the upgrade or restore of a cluster that had second approvals before 0.4.0 and skipped that release's step.
