# The filter of ids after a restart

## The problem

`SeenIds` turns a new id away with one fetch from memory. Only a store that began empty had one. At full size, [restarted nodes' writers](where-the-time-goes.md#what-stands-in-the-way) spent 31 percent of their time asking RocksDB about new ids, against 3 before.
That is about 35 µs a transfer, or a twentieth of a core on each node at 45,000 a second, for as long as the node runs.

## The options

| Option | For | Against | |
| --- | --- | --- | --- |
| Refill it on a third of a core, and use it once it is whole | Whole in five minutes | [It lost at full size](plain-files.md#refilling-the-filter-of-ids-lost): 138 µs a transfer, just when code and caches were cold | `26545013` |
| Save it with checkpoints, or at a stop | No reading | A new stored form, of 256 MiB at full size. It must be known to match the store after every crash, salvage, restore and earlier release, and a mistake saves a resend twice | Not built then |
| Refill it on a twentieth of a core, and use it for each shard as soon as that is read | It costs about what the missing filter does, and the gain comes shard by shard | It takes longer | **Chosen,** and [later replaced](#storing-it-after-all) |

Every store now has a filter from its opening, which the heap's budget had always set aside. Each id that is added enters it, whether written, replayed or fetched. `IdRecall` reads the stored keys in order, 8,192 at a step, and so finishes one shard after another.
Until then the filter says "perhaps" for that shard. It never forgets, so dropped shards and erased generations need no care. Salvages and restores write a store that is then opened like any other.
A block that cannot be read is damage, as in the scrub.

## Each guard, taken out once

| Mistake | Failures among `IdRecallTest`'s six |
| --- | ---: |
| A shard counts as read when its first step ends | 5 |
| A step skips its first key | 4 |
| A failed read passes for the end of the keys | 1 |

Five real nodes took 30,000 transfers, were restarted, and were sent them again with 30,000 more. All 60,000 and the whole history were sent once more when the filters were whole. Every position stayed, and the audit passed.

## What it gains and costs

`FactBenchmark FOLDER 30` ran once on four cores of a very busy machine, with 114 files that an import had left. A new id took 26 µs before the recall and 1.1 after it. The recall took 0.7 µs for each stored id.
At that price a full-size node's 150 million ids take 105 s of work, spread over 35 minutes. **We have not run it at full size.**
It may take longer: with 45 million ids each, no node had finished after the eleven minutes of [a run at 45,000 a second](one-machine-at-0.4.0.md#ten-minutes). That run passed.

Five real nodes at scale 0.002 were restarted in turns without and with the change, and took 1,500 transfers a second for 20 s. The writers took 115, 136 and 159 µs a transfer without it, and 98, 116 and 146 with it.
Each pair gained 13 to 20, but the ranges overlap. The nodes had four cores of a very busy machine and no optimising compiler, all runs missed for timeouts, and some filters were not yet whole.

## Storing it after all

That refill lost at full size. In a run of ten minutes after a restart it took 31 µs of each transfer, and the writers 90 where they had taken 54. With 45 million ids a node it was not done after eleven minutes.
The objection to storing it had been that the file must be known to match the store. So we looked for a way in which it need not.

| Option | Against | |
| --- | --- | --- |
| Store it at a clean stop | A crash still needs the refill | |
| A mapped file, forced at each checkpoint | The ids of half a minute touch nearly every page, so each checkpoint writes all 250 MB | |
| A copy, and a journal of the ids since, up to one of RocksDB's sequence numbers | Numbers are used again after a crash. An earlier release would write ids under them that no journal has | |
| Drop it, and ask RocksDB | 26 µs for each new id, against 1 | |
| **A copy that names the sorted files which it covers. An opening reads the others** | A start with no usable copy is slower | **Chosen** |

Only the last was built. A sorted file never changes, and an id enters the filter before it enters any file. So the filter covers every file that is listed before it is copied, whoever writes the store later.
A file is known by its name, size, last sequence number, and first and last key. The copy has a checksum, and a word that depends on its size and its hash. One that fails either covers nothing.
So crashes, old disks, salvages, restores and earlier releases need no code of their own, and the file is no part of any format.

A flush stores it again when a start would have to read over 16 million ids at full size, which a compaction brings about every few minutes. Small stores never store it.
The filter is whole when the store is open, so the refill, its pace, its thread and the filter's state for each shard are gone.

A restart used to clear out the ids that a retention had erased. Now an opening discards a copy in which a fifth of all bits are set beyond what the live ids explain.

### What it gains and costs

`FactBenchmark FOLDER 30` ran once on four cores of a very busy machine.

| With 30 million ids | Opening | A new id, right after it |
| --- | ---: | ---: |
| Before, from the run above | Not timed | 26 µs |
| With the stored filter | 1.7 s | 1.4 µs |
| With none | 5.7 s | 1.0 µs |

Storing its 128 MiB took 0.3 s. At full size it takes 250 MB of the disk, unless the disk is nearly full.
**The cost is a slower start without a usable copy:** the first one after an upgrade, a restore, a salvage or a change of the heap's size, and one after a crash while it is written.

At full size the first start had no copy. Five nodes that we looked at were ready 45 to 71 s after it, where a restart has taken [about 30](rehearsing-the-bad-second.md#results). We did not time the reading apart, nor a start with a copy.
In the first minutes at 30,000 a second, the writers of the nodes with the earlier compiler settings took 0.05 to 0.06 of a core, against 0.06 on nodes that had never been restarted.

Seven real nodes held 6 million transfers, and had stored their filters. They took 3,000 more, and were all killed 35 s later. Those were sent again, and kept their positions. The whole history was loaded again, and no node gained an edge.
`bench` then found no wrong answer, and the audit passed.

### Each guard, taken out once

| Mistake | Failures among `StoredFilterTest`'s 13 |
| --- | ---: |
| A copy passes for one that covers all files | 5 |
| Its checksum is not compared | 1 |
| A file is known by its name alone | 1 |
| A worn filter is kept | 1 |
| The word for its size and hash is not compared | **None.** The file's length shows another size too, and no release has another hash |
