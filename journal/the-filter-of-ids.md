# The filter of ids after a restart

## The problem

`SeenIds` turns a new id away with one fetch from memory. Only a store that began empty had one. At full size, [restarted nodes' writers](where-the-time-goes.md#what-stands-in-the-way) spent 31 percent of their time asking RocksDB about new ids, against 3 before.
That is about 35 µs a transfer, or a twentieth of a core on each node at 45,000 a second, for as long as the node runs.

## The options

| Option | For | Against | |
| --- | --- | --- | --- |
| Refill it on a third of a core, and use it once it is whole | Whole in five minutes | [It lost at full size](plain-files.md#refilling-the-filter-of-ids-lost): 138 µs a transfer, just when code and caches were cold | `26545013` |
| Save it with checkpoints, or at a stop | No reading | A new stored form, of 256 MiB at full size. It must be known to match the store after every crash, salvage, restore and earlier release, and a mistake saves a resend twice | Not built |
| Refill it on a twentieth of a core, and use it for each shard as soon as that is read | It costs about what the missing filter does, and the gain comes shard by shard | It takes longer | **Chosen** |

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
