# A node that was behind at an upgrade ran out of heap at every start

**Found by** an independent tester (a model) of the operator's tools, on five real nodes with heaps of 512 MiB. One was down while the earlier release imported 6 million transfers.
After the upgrade it ended with `OutOfMemoryError`, twice in two starts. A restored cluster takes the same path.

**Cause.** A node took no checkpoint until its search for old names had ended, and that search begins only when it has caught up with the log.
Checkpoints are what moves edges from the heap to the disk, so all that it replayed stayed in the heap.

The ban had one purpose. A shard that was fetched from an upgraded copy has no old names left. After a crash it must not pass for the node's own, or the node would tell others that it never had any.

**Fix.** Checkpoints go on during the search, and leave out the shards that were fetched. After a crash those are fetched again, as before.

| Option | Why not |
| --- | --- |
| Allow checkpoints until the first shard is fetched | A node that is behind and is also given a shard would fill its heap as before |
| Store which shards were fetched | A second file that must agree with the checkpoint |

**Tests.** `UpgradeCheckpointsTest`. Both cases fail with the ban. The second also fails if the ban is simply lifted.

**Cost.** None on a transfer's path.
