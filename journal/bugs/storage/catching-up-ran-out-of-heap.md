# A node that had much to catch up with ran out of heap at every start

**Found by** an independent tester (a model) of the operator's tools, on five real nodes with heaps of 512 MiB. One was down while 6 million transfers were imported.
It then ended with `OutOfMemoryError` after 20 to 30 s, at each start, and had written no checkpoint. The four that had taken the import were fine.

**Cause.** The launcher gave a node as little as 256 MiB, but three bounds were fixed for 1 GiB and more: a checkpoint at 96 MiB of new edges, a wait at 288 MiB, and a backlog of at least 32 MiB of log.
A node that catches up always has a full backlog, and a checkpoint queues behind it. At 11 bytes a row, that is 3 million more rows in the heap.

**Fix.** Under 1 GiB, all three are in proportion to the heap less 320 MiB, and the launcher gives at least 384 MiB, where the backlog is 2.9 MiB.

**Two fixes that were too little.** First, they were in proportion to the whole heap. With 256 MiB a real node then caught up three times, and ran out of heap the fourth time. A node's other needs do not shrink with its heap.
Then 192 MiB were set aside. Six of six runs passed, but in the three whose collections we logged the collector ran out of room, and one had 255 of its 256 MiB in use. A node holds about 125 MiB before it replays anything.
So the least heap rose too, and with it that of `SmallHeapIT`, which takes the launcher's. Three runs with 384 MiB had at most 296 in use after any collection, and the collector never ran out of room.

**A wrong guess that was a bug too.** The first run was across an upgrade, and the tester and we both blamed that. Then the control, with no upgrade, failed as well.
But the cause that had been read from the code was there. A node took no checkpoint until its search for old names had ended, and that begins only when it has caught up. So all that it replayed stayed in the heap, whatever its size.
The tester then showed that too: with 768 MiB and 12 million transfers, the node ended across an upgrade and caught up without one.

That ban had one purpose. A shard that was fetched from an upgraded copy has no old names left. After a crash it must not pass for the node's own, or the node would tell others that it never had any.
Now checkpoints go on during the search, and leave out the shards that were fetched.

| Option | Why not |
| --- | --- |
| Raise the least heap to 1 GiB | Five nodes would not fit a small machine |
| Stop the writer before the checkpoint that is queued | A checkpoint holds the ledger at its own place in the queue, which the writer must reach |
| In an upgrade, allow checkpoints until the first shard is fetched | A node that is behind and is also given a shard would fill its heap as before |

**Tests.** `SmallHeapIT`, and `UpgradeCheckpointsTest`. Both of its cases fail with the ban, and the second also if the ban is simply lifted.

**Cost.** None with a heap of 1 GiB or more. A smaller one takes more checkpoints during an import.
