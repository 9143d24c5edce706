# After a restore, a disabled token's request could be approved

**Found by** an independent tester (a model). No release had it.

**How it showed.** An admin asked for a new admin's token, and a backup was restored. His own token stayed disabled, since it might have been revoked after the backup. His request was approved, and its token worked.

**Cause.** A revocation ends a token's requests, but a restore only disables the token.

**Fix.** The ledger takes no approval while the token that asked is disabled. The request can still be declined.

**Test.** `SecondApprovalsTest.requestsAndTheFeedSurviveABackup`, which had expected that approval to count.

**Cost.** Enable the token first.

**What the first fix missed.** The folder's token signs with no id, so its requests passed for the new folder's. A restore now gives them the id of the earlier token, which it adds disabled.
`aRequestOfTheEarlierFoldersTokenIsNotApprovedWhileThatIsDisabled` tests that.
