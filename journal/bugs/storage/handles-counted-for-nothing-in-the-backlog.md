# A node that had missed an import in parcels ran out of heap

**Found by** `SmallHeapIT`, in one of two runs. In the other, the node held 232 MB in arrays of `long`, about what all its edges of the import take. It was in no release.

**Cause.** It is [an earlier bug](catching-up-ran-out-of-heap.md) again. A checkpoint queues behind all that the writer has been given, and the backlog bounded that by bytes of the log.
A handle is tiny, so the whole import fitted in the backlog, and came onto the heap before the first checkpoint. A large enough import would have ended a node of any size.

**Fix.** `Follower` also counts the rows that handles cite, at 16 bytes times this node's share of the shards. While those fill the backlog, it withholds further entries and counts as backed up.

| Option | Why not |
| --- | --- |
| Only stop reading the log | One span can cite millions of rows |
| Count a portion's own bytes | The rows are not on the heap while they wait. That bound is several times tighter than their edges need, and might hold up a running import |

**Tests.** `FollowerTest.givesTheWriterOnlyABacklogOfTheRowsThatOneSmallSpanCites`. `SmallHeapIT`'s case passed twice with the fix. In one run the node took five checkpoints of up to 76 MiB of edges.
In the other the collector still ran out of room three times, with at most 275 of 384 MiB live. With the bound cut to about three rows, 59 of 60 seeds of `ParcelsTest` passed, and one timed a transfer out in a calm cluster.

**Cost.** Not measured in a large import. With a backlog of 128 MiB and a sixth of the shards, the bound is 50 million rows.
