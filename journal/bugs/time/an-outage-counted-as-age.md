# An outage in which the log kept its leader counted as age

**Found by** an independent tester (a model) of the operator's tools, on eight nodes of which five kept only the log.

**How it showed.** The three nodes with the graph were down for 62 s under a retention of 60 s. Nothing was served, yet the two legs of an open
ring were forgotten.

**Cause.** Only a change of leader stopped the ledger's clock, and the members' barriers kept entries coming.

**Fix.** Each entry says whether its leader knows of a ready copy of every shard (`Stopwatch`). If not, it adds no age. A cluster that refuses
transfers for want of room still ages, since that is how it gets room.

**Test.** `ClocksTest.anOutageOfAllShardsUnderALogThatRunsOnAgesLittle`. **Cost.** A byte in each entry.
