# A dozen status reports from the hub ended a node

**Found by** an independent tester (a model) of the connectors.

**How it showed.** With 40 banks, twelve pacs.002 of 10,000 settlements and 1.3 MB each filled a heap of 1 GiB.

**Cause.** Each line held a name for each of its ids in every bank's id space, from the moment that it was read. The request was charged only its body.

**Fix.** A line is a `Sought`, which works its names out when its part of 2,000 is looked up. A line that is only found keeps the id, and not the transfer's file. Each line is charged 1 KiB, which is an estimate, and a request that does not fit gets 429.

**Test.** `FollowUpTest.aLineThatWaitsHoldsNothingForEachBank`.

**Cost.** None was measured. The hub's reports are no faster: each id is still looked up once for every bank.
