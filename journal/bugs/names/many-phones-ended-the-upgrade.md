# An upgrade with a million respelt phones ran out of heap

**Found by** an independent tester (a model) of files and upgrades. Five nodes of `fd837d6` with 256 MB of heap held a million phones written `+44 (0)…`. Each start of this release ended in `OutOfMemoryError` after about two minutes.

**Cause.** `MergedFlags` held every respelt flag and identifier at once, at about 300 bytes each. Besides, the rewrite of the edges read every page of the list once or twice for each shard, also those with no transfer.

**Fix.** Only a thing whose newest version is a removal needs merging. Those are counted, and merged in rounds of about 100,000, split by a hash. The edges' rewrite reads only the pages that have transfers.

**Test.** `MergedFlagsTest.holdsFewEventsAtOnceHoweverManyAreMerged`. The case that showed it now upgrades at its first start, on the same heap.

**Cost.** One more pass over the list, and one for each round. A node still serves nothing while it rewrites, so others may wait for the log meanwhile.
