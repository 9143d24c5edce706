# A rebuild filled the survivors' memory

**Found by** an independent tester (a model) of the core. Nine nodes had an eighth of their memory for edges free, and one was killed. As its copies were rebuilt, a survivor refused transfers for half a second, and then all moves were called off.
With `shortest_edges`, such a moment can make the cluster forget edges.

**Cause.** A fetched shard counts against the memory only with its last page, and all at once. The margin was looked at before each page, so it was always found out too late.
Unless sites were named, the leader also ignored how many shards a node said that it had room for.

**Fix.** The loop that takes a shard in weighs it first, and waits if it would use up the margin. The leader gives a node no more at once than fit.

**What failed.** That bound for every move. `SiteRuleTest` then left some of a site's copies unplaced when all only just fitted. A part of those is of no use, so they are still all tried.

**Tests.** `RoomForCopiesTest.aCopyThatDoesNotFitInMemoryNeverTakesASurvivorIntoItsMargin` and `survivorsTakeTheCopiesThatFitThoughNotAllDo`. Both failed before.

**Cost.** A shard that does not fit is fetched whole before it is called off, as before.
