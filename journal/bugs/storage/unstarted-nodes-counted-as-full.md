# Nodes that had not started counted as short of room

**Found by** an independent tester (a model) of the core, by reading. The simulator then showed it.

**How it showed.** Under `--shortest-edges`, two nodes were added because one was tight. Before they had started, the cluster forgot edges, though it refused nothing.

**Cause.** Three nodes without their margins make a cluster nearly full, and a node that is down counted even if it held no shard.

**Fix.** Only nodes with shards count, as in ingest's rule.

**Test.** `NearlyFullTest.nodesThatWereAddedAndHaveNotStartedAreNotShortOfRoom`.
