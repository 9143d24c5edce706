# A rotten block costs one shard

## The problem

On any damage a node set both its stores aside, and fetched all its shards. Rot is found when something reads it, and a rebuild reads everything.
So the loss of a site could bring one old rotten block to light in each other site, in different shards, and leave the shards that those two nodes share with no copy in service. All their bytes were still on disk.

This was found by reading. `RottenBlocksIT` stages the worst case: a restored cluster, whose log has nothing of its past, with one block spoilt on each of five nodes.

## Options

| Option | For | Against |
| --- | --- | --- |
| Drop the shard while the node runs | No restart | Every place that throws must name its shard, and RocksDB's errors name only a file. RocksDB also stops taking writes after a failed compaction, and can never merge the rotten file away |
| A RocksDB for each shard | Damage cannot span shards | 24 write buffers and flushes where there is one, no atomic flush, and a new layout on disk |
| Set all aside as before, then put back what reads whole | One mechanism for runs, segments, tables and missing files, which needs no knowledge of what was hit. The folder that is set aside stays whole, so a crash or a mistake here is no worse than before | The node reads all its data once, and copies its keys, before it starts again |

The third was built, and the others were only weighed. A checkpoint that lacks some of its node's shards is nothing new: a crash during a rebuild leaves one.

Runs and segments are linked, so they take no room. RocksDB's keys are copied through a finished table file for each shard. That also means that after a salvage, the loss of a whole table file costs one shard.
Linking the tables whenever they verify would be quicker, but is a second path. How long a salvage takes at full size has not been measured.

## What went wrong on the way

- The first guard against a loop was a flag: after one salvage that found nothing, the next damage cost all. But that next damage can come months later, from another cause. It now takes the same message twice in a row.
- A node that the log has been trimmed past reports "damage" too, and its shards all read whole. It would have been salvaged in vain, so it has a type of its own.
- RocksDB refuses to open if one table is missing. It opens without its paranoid checks, and we feared that it would then pass over the table in silence. It does not: every scan that needs the table fails. A test holds that.
- At first a stop during a salvage cost all shards, as damage did before. But a node answers nothing while it salvages, which invites a restart, and most of all when several do so at once. A file `salvaging` now makes the next start begin again. Going by a missing checkpoint alone was weighed, and would delete facts that no salvage had put there.
- At first a salvage learnt that it had no room by filling the volume, on which the log goes on writing. It now reckons first. This was found by reading.

## What is left

The checkpoint, the label and RocksDB's manifest say what belongs together, so damage to them still costs all. They are small, and are written anew twice a minute.
