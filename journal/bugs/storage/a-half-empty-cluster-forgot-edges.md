# One dead node made a half empty cluster forget edges

**Found by** an independent tester (a model) of the core.

**How it showed.** Nine nodes had `--shortest-edges` set, and 12 percent of their memory for edges free. One was killed. The cluster forgot half of its edges, and then, with 53 percent free on every node, half of the rest. Three payments that closed rings were approved.

**Cause.** A node counted as nearly full whenever it took no further copies. But a node that has had to call a copy off takes none for five minutes, however much room it gains. The dead node and two such nodes made the three that start the forgetting, and no forgetting could end that.

**Fix.** A node's status says when it only pauses its copies, and such a node does not count. The field is of format 5. Before `upgrade --finish` each node knows it only of itself, but only a node that counts asks to forget, so a cluster with room everywhere forgets nothing.

**Test.** `RoomForCopiesTest.nodesThatCalledCopiesOffAndHaveRoomAgainCostNoEdge`. The fix costs one byte in each status.

**Not taken.** A negative number of spare shards would have needed no format, but a leader of 0.2.0 would take it off the node's capacity.

**Left.** The first step can still come while copies that are about to be called off fill two nodes' margins for over a second.
