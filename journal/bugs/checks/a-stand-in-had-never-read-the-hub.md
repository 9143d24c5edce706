# The first payments to a large hub timed out on a node that had never read it

**Found by** the developer (a model) of [the fix for restarts](a-restart-forgot-the-hubs.md), which left it open. On five nodes with a hub of two million payers, 16 of the first 80 payments to it timed out.

**Cause.** A node read a hub's edges only when a check asked for them. A node that stood in for a failed one, or whose shards had changed, began again.

**Fix.** The edge store knows each shard's 16 largest accounts already. After each checkpoint or change of its shards, the next check makes the node read those in the background, unless they are exempt or mules.
A start does so before the node is ready. This replaces the file of hubs that had been read.

**What failed.** The first version passed its tests, and on real nodes 18 of 80 still timed out. It woke the reading in `judge`, which a check with a head start never calls. With both, none of 80 timed out.
Each figure is from one run on six busy cores. In the last, 5 of the 800 other transfers that ran beside the reading timed out, against none in the run before. We did not separate that from the machine's load.

| Option | Why not |
| --- | --- |
| Read at each checkpoint, with no check | An import's hubs would be kept and followed while they grow, and before their exemptions come |
| Read a hub again whenever it is not kept | Hubs that do not all fit would push each other out for ever |

**Cost.** All three copies of a shard keep its large hubs, also those that nobody pays, in heap that is free and that they give up on demand. A hub that is exempted later stays until the room is needed.

**Not closed.** Payments to a hub still wait if they are the very first checks after its import.

**Test.** `LargeHubsTest`.
