# A node whose disk hung stayed ready, and pinned the log

**Found by** two independent testers (models), one of disks and one of membership, who froze a real node's file system.

**How it showed.** The node stayed ready and kept its shards. The log was never trimmed, and on disks of 470 MiB the four sound nodes refused every transfer after 94 to 157 s.

**Cause.** The leader judged a node by silence alone. Each answer to a ping restarted both `--rebuild-after` and the bound of 2 GiB, and the trim point waited for every node that answered.

**Fix.** Every node keeps track of whose checkpoints rise (`Standstills`). One that takes none for two minutes, while most other graph nodes take four, is unready and passes on the lead.
`--rebuild-after` and the 2 GiB then count from its last checkpoint. If the log behind it reaches a quarter of another disk's room, three are enough and it is given up at once.

| Option | Verdict |
| --- | --- |
| `--rebuild-after` alone as the limit | Sound checkpoints are up to 45 s apart, and the setting may be 15 s |
| Each node times its own checkpoint | A slow store that all share would make all unready. A node that restarts again and again would never reach the limit |
| Compare with all other nodes | Five nodes that only keep the log would outvote three graph nodes in a long merge |
| Count the time that a node is silent too | One that has just come back would stand still until its first checkpoint |

**A first try that failed.** It added up the time for which most others had had a checkpoint in the last minute, with a fixed limit of two minutes. One tester's script passed.
In the other's, the small disks were full after 100 s. And by our own reading, an outage of the log added up to a minute to a sound node's sum, so the limit could not simply be lowered.
Counting the others' checkpoints has no such tail: a sound node misses two at most, however long all stand still.

**Test.** `HungDisksTest`. Its two stories of one hung node failed before the fix, and that of a filling disk failed with the first try. Two more hold that an outage, or disks that hang alike, single out nobody.
Both testers' scripts now pass, each once and narrowly: the small disks were about 2 MiB from refusing, and the shards had moved only in the other script's last 10 s.

**Cost.** A hung disk is noticed only after about 80 s to two minutes, in which the log grows. A sound node that takes no checkpoint for as long, such as one far behind the others in an upgrade's search,
is treated alike, and loses its shards after `--rebuild-after`. No message changed, and nothing lies on a transfer's way.

Where no graph node was left to take the copies, the log [stayed pinned](no-room-for-a-third-copy.md).
