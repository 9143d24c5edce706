# Six ways in which a node's room was misjudged

**Found by** an independent tester (a model) of disks, who read the [fix that lends copies](no-room-for-a-third-copy.md) and left them as leads. A developer (a model) confirmed four with tests,
and met the last two when the script of the [hung disk](hung-disk-pinned-the-log.md) no longer passed.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A node was emptied while one of its shards moved. It had little room, and was ready without the shard, which was left on two disks under a trimmed log | Calling a copy off counted names on the shard's list, among them the one that had yet to fetch | A node that is not ready is let off only if three others hold the shard through the trim point | `RoomForCopiesTest.anEmptiedNodeWithLittleRoomIsNotReadyWhileAShardOfItsIsOnTwoDisks` |
| A graph node that could not get ready pinned the log, and kept a dead node's copies from being lent | It answered and took checkpoints, so it was neither gone nor up, and was waited for without end | It is waited for as long as a silent one. Then the shards that it has no room for move, or are lent | `aGraphNodeWithNoRoomForItsOwnShardsDoesNotPinTheLog` |
| Log-only nodes took no lent copy once the pinned log had filled half their disks | The margin was for the log, and the log's own growth used it up | A log that a trim would give back counts toward the margin | `aLogThatALostNodeHasPinnedDoesNotKeepItsCopiesFromBeingLent` |
| 150 MB of facts were taken, and the disk showed none of it until the flush. With a heap of 8 GiB that can be 1 GiB, against a reserve of 256 MiB | Only files counted | RocksDB's memtables and its level 0, which a compaction writes anew, count as used beyond 64 MiB | `FactsVolumeTest` |
| On disks of 470 MiB, one hung node stopped all ingest for good, and no copy was rebuilt | No node with under 512 MiB free ever took a copy, however small | The margin shrinks to a tenth once the log is larger than the room that is left | `smallDisksTakeCopiesOnceThePinnedLogIsLargerThanWhatIsLeft` |
| With under 2 GiB of room, the log behind a dead node filled the disks before that node was given up | Only a node with a hung checkpoint was given up early | So is any that is silent, or whose log stands still, for a minute | `HungDisksTest.soIsOneThatHasBeenDeadForAMinuteOrWhoseLogHangsToo` |

**One lead was no bug.** A node that has set its files aside counts as having begun empty, and so may fetch to the end of its disk. It has to, as an empty one does, or a nearly full node could never heal.
While the old files are in the way it fetches nothing, which `AsideWatchTest` holds.

| Option | Why not |
| --- | --- |
| Call off only the last node on a shard's list | After two moves of one shard, the place on the list no longer says who is new |
| Never call off a node that is not ready | One that restarts in the middle of taking a copy would never get ready |
| A smaller margin for all small disks | The most room that a node has had is forgotten at a restart, so each restart would give away half of what is left |

**Left.** A leader that had never heard from a dead node took it to hold its shards, [until later](an-unheard-node-counted-as-a-copy.md). Compactions below level 0 still rely on the reserve.

**Cost.** In an import a node refuses earlier, by what its facts still owe, and `free_disk_bytes` shows that much less than `df`. A node that is short of room lists its log's files four times a second.
