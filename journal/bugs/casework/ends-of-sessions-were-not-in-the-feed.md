# The feed of changes lacked the end of three kinds of sign-in

**Found by** an independent tester (a model) of the controls on casework. Twelve sessions had nine ends.

**Cause.** A change of the provider, a sign-in with another role and a ninth sign-in dropped sessions as a side effect, with no event.

**Fix.** The ledger saves an end for each, signed as the change that caused it. That takes positions, so it begins with format 5.

[A restore](a-restore-ended-sessions-untold.md) had the same fault.

**Test.** `SessionsTest.theFeedHasTheEndOfEachSessionThatAnotherChangeEnds`.
