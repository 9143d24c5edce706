# Importing beside the log

## The problem

Full size took 32 minutes however many machines there were. Every row went through the leader and reached every node, though a node of 33 stores
a part of only one row in four. [Relays](relaying-an-import.md) had moved the limit from the log's followers to the graph nodes, at 2.7 µs a row on each.
The target is 10 minutes, which leaves a node of four cores about 1,800 s of processor for 136 million transfers, 273 million edges and 64 million facts of reference data.

## Roofline

`RowCosts` times each step in one thread, for 33 nodes. One run of 150 chunks on seed 5, on a machine at a load of 30:

| ns for each row | History | Accounts | Identifiers |
| --- | ---: | ---: | ---: |
| The loader generates and encodes it | 855 | 242 | 247 |
| A node decodes and checks it | 1,319 | 844 | 7,261 |
| It packs it in columns | 402 | 199 | 153 |
| It seals and hashes it | 126 | | |
| It cuts all 33 portions | 504 | | |
| All 33 writers decode and hash theirs | 573 | | |
| Bytes: from the loader; in a parcel; in all portions | 60; 39; 349 | 35 | 39 |

| For one node of 33, at full size | Before, s | With parcels, s |
| --- | ---: | ---: |
| Tunnels, at 6 ns a byte at each end | 700 | 250 |
| Hashing and sifting rows, most of them other nodes' | 220 | 30 |
| Checking and routing its part of the chunks | 80 | 110 |
| Edges, from `PileBenchmark` | 360 | 220 |
| Transfers and ids, with RocksDB's threads | 1,000 | 1,000 |

These are products of the figures above and in [the earlier entry](a-nodes-share-of-an-import.md), not runs. They say that routing alone cannot reach the target:
what a node does with its own rows is most of what is left. The loaders need 1.5 µs a row with their tunnels, which is six cores for eight minutes.

## Options

| Option | Why not, or why |
| --- | --- |
| Keep the rows in the log, and feed each node its part | The leader carries 50 MB a second, so 58 GB take 20 minutes |
| Sort each shard once, and adopt whole files under a manifest | The least work for edges. But positions are reserved for minutes, so no live transfer can be announced meanwhile. Ids need a shuffle of their own before edges can be sorted, a crash loses the whole pass or needs a second kind of checkpoint, and each store needs a second way in. Cut into pieces to cure that, it becomes the chosen design with large seals. Not built |
| Split each chunk by shard, and force each piece to its shard's three disks | 290 bytes a row go to disk. A chunk waits for the slowest of 33 syncs, and a copy that is down needs a stand-in. Pieces follow the placement, so a move between staging and commit needs rules. Not built |
| **Force the whole chunk to any three disks, and let each writer fetch its rows** | 117 bytes a row go to disk. Fetching is one mechanism for a writer that is current, a straggler and a replay, and the reader paces it. The payload stays whole, so an archive can copy it. It costs two more transfers of each row, which is 21 s a node |

A portion is a subset of the chunk's rows, in the same columns. Sending ready edges and leaving out other shards' ids would take 8.6 bytes for each row of the import
where this takes 9.7 and its stems, but the writer would need a second path. So rulings, voids, notices and checkpoints did not change at all.

We had wanted parcels to replace the path through the log for history. They cannot: dead ends and cached lists stay true only by seeing every leg, and beside live
traffic they are worth more than the import's speed. So the log's path, which reference data needs anyway, is also the answer to every failure of a parcel.

### The mule filter

| Option | Why not, or why |
| --- | --- |
| Build it anew afterwards | Minutes at full size, in which checks wait |
| Read each mule's new edges from its shard | It needs a second notion of how far the filter is complete |
| Each node names its mules when it fetches | The filter lives on the front loop, which must never wait for a portion |
| **The handle carries the rows of all who were ever mules** | The filter is as it was. The ledger refuses a handle if a flag lies above what its packer knew, and flags that are on their way are read again |

### A replay that meets a released parcel

The log is trimmed by the segment, and handles are small. So an empty node can still replay from the first entry when the parcels are long gone.
Calling that damage would loop: the node sets its files aside, starts empty, and replays again. So the writer gives up its shards in place, and fetches them like new ones.
It drops only their edges. The last checkpoint still names the facts, and a restart that did get the portion would otherwise take a gutted shard for whole.
Only the simulator has shown this. On real nodes a read stops at the log's trim point, and every node that a tester (a model) rolled back set its files aside instead.

## Piles

With routing gone, sealing and merging on one thread came next. `PileBenchmark` imports two full-size shards, with seals as a node of 22 has them. One run each, side by side, on seed 5:

| ns an edge | Adding | Sealing | Merging | Merging afterwards |
| --- | ---: | ---: | ---: | ---: |
| Indexed lists, sealed at 96 MiB | 169 | 474 | 665 | 122 |
| Piles, at 96 MiB | 36 | 281 | 659 | 39 |
| Piles, at 288 MiB | 36 | 277 | 507 | 153 |

A node has eleven times these heads, so indexing misses the cache more there: `ImportBenchmark` showed 470 ns for adding.
Merging five runs at once would save about one pass more of three, by our count, for a tenth more memory at the end. We left it.

## One node's threads

`ImportBenchmark` with a tenth of the shards, in µs for each row of the import. One run each, on a machine at a load of 25 to 90, and the runs differ in length, so compactions are left out.
Transfers moved to plain files between the first two rows, which is the column for appending, and is not this entry's gain.

| | Million rows | Writer | Sealing, merging | Entering ids | Appending | Ledger |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Every row through the log | 100 | 0.36 | 0.22 | 0.08 | | 0.07 |
| Portions and piles | 200 | 0.19 | 0.13 | 0.11 | 0.06 | 0.02 |
| The same, with ids prefetched | 70 | 0.18 | 0.09 | 0.11 | 0.07 | 0.02 |
| And no filter in the ids' memtable | 70 | 0.17 | 0.09 | 0.09 | 0.07 | 0.02 |
| Prefetched, and a million ids gathered for a quarter of that | 70 | 0.17 | 0.11 | 0.06 | 0.06 | 0.02 |

A third of the writer's samples lay on two cache misses for each id, so we expected prefetching to save a quarter. What it saved was within the noise, and
"write: prefetch the ids of a chunk before ruling on them" was taken back. The memtable's filter stayed, since live transfers use it. The larger batches of ids stayed.

## Reference data

It is 350 million rows and 7 GB, which the log carries in under three minutes. What held it at five was that every node unpacked every row three times.

| Who unpacked it | Now |
| --- | --- |
| The ledger, for the hashes that preconditions need | It works them out when someone asks, or a checkpoint stores them |
| The mule filter | Before the first mule it looks only at rows in high-risk countries |
| The writer | It hashes the columns, and unpacks its own rows |
| The ledger again, since each part of `generate` was a file of its own, whose rows were held against the others' last 262,144 | All parts are one file |

The first full-size load showed what we had missed. Its 18 loaders drifted apart, so that some sent identifiers while others still sent accounts. Those are two files, and
the ledger kept their writes in one lane: each chunk was compared with the other file's last 262,144 rows on every node, and failed when more than those had come since it was read.
Identifiers crawled at under 100,000 a second. We had seen this coming, and guessed that it would last seconds. Chunks of accounts and of identifiers now have a lane each, and never meet.

The same profiles had the query loop at 0.45 of a core, asking the shards about each row whether someone else had changed it. The ledger can mostly tell that nobody has written a row of that kind
since the import began (`LastWriters`), and then no shard is asked.

Parcels would gain little more, and a precondition cannot be judged against rows that the ledger has not seen.

## On real processes

Five nodes on six cores of a machine at a load of over 100, at scale 0.003, one run each. A node of five needs 94 percent of the rows, so this shows only that a small cluster loses nothing.
The new build has other changes too, such as plain files for transfers.

| | Reference data: s; s of processor | History: s; s of processor |
| --- | --- | --- |
| `d409b654` | 13.7; 67 | 45; 244 |
| `f8f6325c` | 11.3; 45 | 42; 218 |

At full size, on 33 graph nodes with 18 loaders, `07bea257` took 4.8 minutes for the reference data. That is no better than before, and we had expected three.
RocksDB's compactions and entering facts were 46 percent of a node's samples. History ran at about 1.6 million rows a second in its first 80 s, which is twice the old rate and half of what the target needs.
No thread had over a fifth of a node's samples and the loaders were half idle, so something waits, and we did not find what. [It was the starved machines](loading-in-ten-minutes.md), or so a later run suggests.

We guessed that the pipeline was too shallow: a node sends no more once a chunk has waited 700 ms for its notice, and a notice waits for every group.
"import: let parcels wait two seconds for their notice" allowed 2 s at the node and the loader. In a simulation whose groups stall in turn it gave 2,540 and 2,495 rows a second,
against 2,318 and 2,575, where 2,580 is the most. So it was taken back. That simulation has no loader's window, and the change was not tried on many machines.

## What the tests caught

The model of the edge store failed at once: a pile sorted void edges behind their equals, where a slice counts on their keeping their places.
One of the first 60 simulated runs stopped a node, whose rebuilt shard went over all unannounced rows, those that it lacked too. We had made that an error rather than a skip for this reason.

One of the next 940 found a parcel on only two disks, though none had failed. Its third keeper had been away, the log had been trimmed past it, and it set aside all its files, the parcel with them.
A parcel stands in for the log, which is never set aside. Now it stays too.
A reading of the code found the same fault in the upgrade, which clears a node's caches at each start by deleting every file that it does not know.
