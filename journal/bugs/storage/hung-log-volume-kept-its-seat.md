# A member whose log volume hung stayed ready, and kept its seat

**Found by** an independent tester (a model) of the operator's tools, who froze the file system of one real node's `log/` and left its `graph/` alone.

**How it showed.** After minutes all six nodes were ready and the spare had no seat. Two more nodes down then stopped the log, although `status` had shown no third.

**Cause.** A node that gets nothing from its own seat follows the log through the other members. So it wrote its shards and took checkpoints, and [only those were watched](hung-disk-pinned-the-log.md).

**Fix.** `SeatWatch` adds up the time in which the node's batches come back but its own log syncs nothing. After a minute the node is unready, and the leader treats it as silent.
That covers a cut of the log's port too. Without its seat it gets no entries, so it then stays unready for as long as it cannot store its landmark.

| Option | Why not |
| --- | --- |
| The wait of the oldest unsynced entry | It is measured on the log's loop, which the disk can hold up, and a cut port leaves no entry waiting |
| Plain time without progress | An outage of the log would make every member unready and then replace it |

**Test.** `HungDisksTest.aMemberWhoseLogAloneHangsBecomesUnreadyAndLosesItsSeat`.

**Cost.** Its shards are rebuilt elsewhere too, though they are sound.
