# A declined request about a flag stopped counting

**Found by** the project, which listed it as a known issue.

**How it showed.** After 1,000 further requests had ended, an account's page no longer showed the decline, and it stopped no removal of the flag.

**Cause.** Only the ledger had it, and that keeps the last 1,000.

**Fix.** From format 7 on, a decline or withdrawal is saved as an action on the account, as one of a release is on its transfer. The ledger keeps for good those that it still has from before.

**Test.** `WaitingRequestsTest.aNoToAFlagIsOnRecordOrStaysInTheLedger` and `WarningSearchTest.aDeclineOnAnAccountStandsAgainstItsFlagsButNotItsPayments`.

**Cost.** One more event for each such answer. What the ledger had dropped before the upgrade is only in the feed of changes.
