# Pairs of outcomes took a trip through the log each

**Found by** an independent tester (a model) of clients. [An earlier fix](a-waiting-rejection-barred-a-settlement.md) caused it, and no release had it.

**How it showed.** A file had a return and then the settlement for each of 4,000 payments. `outcomes` gave up after 123 s, with 5,079 saved. 0.2.0 took 6 s.

**Cause.** A batch ended at the first line about a transfer that it undoes.

**Fix.** Only such lines are left for the next batch. The others go on, so each transfer's outcomes stay in order, and the answer keeps the request's.

**Test.** `FollowUpsIT.aLineThatWaitsForAnUndoingHoldsUpNoOtherTransfersLine`, which failed before.

**Cost.** In the feed, such a line stands after later lines about other transfers.
