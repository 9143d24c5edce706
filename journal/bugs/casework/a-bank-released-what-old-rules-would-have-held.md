# A bank released a timeout that would have been held

**Found by** an independent tester (a model) of the record of requests, on real nodes.

**How it showed.** Once `mule` was set to `review`, the bank could release an earlier timeout that paid a mule.

**Cause.** The effect of a timeout's findings was taken from the rules in force.

**Fix.** It is taken from the rules of the timeout's row. If those are not on record, only the hub can release it.

**Test.** `WaitingTest.aBankReleasesATimeoutOnlyAsWhatItsChecksMadeOfIt`.

**Cost.** One more read for a bank's release of a timeout from before the last change of the rules.
