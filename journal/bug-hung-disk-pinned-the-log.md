# A node whose disk hung stayed ready, and pinned the log

**Found by** two independent testers (models), one of disks and one of membership, who froze a real node's file system.

**How it showed.** The node stayed ready and kept its shards. The log was never trimmed, and on disks of 470 MiB the four sound nodes refused every transfer after 94 to 157 s.

**Cause.** The leader judged a node by silence alone. Each answer to a ping restarted both `--rebuild-after` and the bound of 2 GiB, and the trim point waited for every node that answered.

**Fix.** Every node keeps track of whose checkpoints rise (`Standstills`). One that has answered for two minutes without a checkpoint, while most other graph nodes took theirs,
is unready and passes on the lead. Both bounds then count from its last checkpoint.

| Option | Verdict |
| --- | --- |
| `--rebuild-after` alone as the limit | Sound checkpoints are up to 45 s apart, and the setting may be 15 s |
| Each node times its own checkpoint | A slow store that all share would make all unready. A node that restarts again and again would never reach the limit |
| Compare with all other nodes | Five nodes that only keep the log would outvote three graph nodes in a long merge |
| Count the time that a node is silent too | One that has just come back would stand still until its first checkpoint |

Two minutes is more than a node can gather when all stop at once: 45 s since its own checkpoint, and the 60 s for which another's counts as recent.

**Test.** `HungDisksTest`, whose two stories of one hung node failed before the fix. Its third holds that nodes which hang alike keep their places.

**Cost.** A hung disk is noticed only after two minutes, in which the log grows. A sound node that takes no checkpoint for as long, such as one far behind the others in an upgrade's search,
is treated alike, and loses its shards after `--rebuild-after`. No message changed, and nothing lies on a transfer's way.
