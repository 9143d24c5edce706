# Loading full size in ten minutes

## The problem

[With parcels](import-beside-the-log.md), full size took 21.4 minutes, and we thought that something waited. Reading the code gave four suspects: the loader's window, the 700 ms for a notice,
every writer's wait for the slowest packer, and chains of relays. We designed pushing portions ahead of their handles. **None was the limit, and we built none of it.**

A load at scale 0.25 on 33 + 5 machines, with every node's metrics each 2 s, showed the median graph machine at 2.9 busy cores of four. Four machines lost 0.5 to 1.1 cores to their hosts and had none left.
Only three might straggle, so the fourth set the pace. The limit was processor time for each row, on the machines that have least.

## Roofline

A node of 33 keeps 136 million transfers, 273 million edges and 64 million facts of reference data. History has about 370 of the 600 s, so it needs 4 million rows a second.

| At that rate | Needs | Has |
| --- | --- | --- |
| Loaders: 0.9 µs a row, and as much again in their collectors | 7 cores | 24 |
| A node's network, each way | 50 MB a second | 200 or so, at 0.6 cores for 100 |
| Its disk | 100 MB a second | No waiting showed at 150 |
| Its writer's thread: 0.20 µs a row | 0.8 cores | 1, less its waits for a core |
| **All its threads and tunnels: 1.05 µs a row** | **4.2 cores** | **3.6, and 2.6 on a starved machine** |
| The log, for 7.9 GB of reference data | | About 70 MB a second, so 113 s |

## What changed

`ImportBenchmark ACCOUNTS 100 IDENTIFIERS 50 HISTORY 250` with portions ran once for each build, on six cores of a machine at a load of 20 to 80. Cells are µs for each row of the import, a tenth of which are this node's.
The build in the middle has only the files of ids and reference data.

| | Before | Files | All of the stores' changes |
| --- | ---: | ---: | ---: |
| Accounts: writer; entering and flushing; collector | 0.18; 0.27; 0.11 | 0.13; 0.15; 0.07 | 0.11; 0.12; 0.05 |
| Identifiers, likewise | 0.15; 0.28; 0.07 | 0.10; 0.12; 0.01 | 0.10; 0.12; 0.02 |
| History: writer | 0.18 | 0.16 | 0.14 |
| Sealing, merging, entering ids and flushing them | 0.22 | 0.14 | 0.16, with the last merges, which the other two left out |
| Appending | 0.06 | 0.06 | 0.04 |

Compactions are left out, since the builds end with different debts. The last took about 0.7 µs for each key, once.

| Change | Why | By itself |
| --- | --- | --- |
| Large buffers of ids and reference data enter RocksDB as finished files | The memtable and its flush were a seventh of a node in history, and two fifths in reference data | The middle column. JNI and compression are most of what is left |
| Those files pile up, and are compacted once | RocksDB compacts level 0 at 256 MiB whatever its trigger says, and each time rewrites most of the family. So the trigger is no use, and we switch compactions off | Not measured apart |
| A chunk's ids are ruled on at once | The writer's samples lay just behind its locks, eight for each transfer. Prefetching alone [had gained nothing](import-beside-the-log.md#one-nodes-threads) | Most of 0.16 to 0.14 |
| Piles merge nine at a time | Each edge is rewritten twice, and not four times | Counted in `MergePolicyTest`. With seven, a second round fell just before the end, and made it 2.7 times |
| zstd at level -1 for transfers | They are mostly random bytes | 165 ns for 300, and 47.6 bytes for 45.7. Level 1 had that size at 250 ns, and smaller hash tables gained nothing |
| A node whose writer lags asks for no chunks | Checking, packing and sending are a fifth of a node's work, and the only part that another can do | Not measured apart. The worst lag fell from 17 s to 10, and no longer set the pace |
| Six of 33 may straggle, for three | See above | Never needed since: at most three were far behind |
| The loader lets go of a chunk's rows once it is encoded | Its collector took 36 percent | Not measured apart |
| A chunk's node is probed after a second of silence, for 100 ms | There were three probes for each chunk | Not measured apart |
| A part of `generate` holds its flags back while others send identifiers | From the first mule on, every node unpacks every row. That cost a third of the rate for 25 s | Not measured apart |
| Only "ending" and "held" send an identifier to the patterns for masks | Any "nd" did, as in Linden Street | 4.7 percent of a node in reference data |

We first gathered ids in 256 buckets for each shard, so that sorting would be half done. Their 6,000 ends missed the cache as the hash table had, and took a seventh of the writer. Now there are 32.

## On 38 machines

Scale 0.25, once each, on different hosts. The first had 18 loaders and the second 9.

| | `a49c2dc2` | With the changes above |
| --- | ---: | ---: |
| Seconds in all | 245 | 171 |
| Million rows a second: accounts; identifiers; history | 1.8; 1.2 to 1.8; 2.8 | 4.3 for 6 s; 2.2; 4.2 |
| Busy µs of the median graph machine for each row of history | 1.05 | 0.78 |
| Seconds from the last row to the end | 40 | 33 |

Identifiers now fill the log. The 750,000 flags took 8 s, since the shards were asked about each. So the ledger now tells for flags too when nobody else has written one.
The last compaction left cores idle, and got four threads for two. Files of ids got LZ4 for zstd. With both, and two merges at once, 60 million rows settled in 6.7 s for 9.4 on one overloaded machine, in one run each.
These three came after that run.

## Full size

One run with nine loaders took **600 s**, which meets the target with nothing to spare, and is twice the goal. The run of 21.4 minutes had much busier hosts, so not all of the difference is ours.
During the history the median graph machine lost 0.11 of a core to steal, five lost over 0.3, and the worst 1.1. For 20 s one lost 2.1.

| Seconds | What | Million rows a second | Busy cores of the median graph machine |
| --- | --- | --- | --- |
| 0 to 115 | Reference data | 3.9, falling to 2.4 with the identifiers | 2.1 to 2.7 |
| To 200 | History, beside the compaction of the reference data | 3.2 to 3.9 | 3.3 to 3.7 |
| To 485 | History | 4.9, falling to 3.8 and then 3.2 as loaders ended | 2.6 to 3.4 |
| To 600 | Merging. The median node was done after 75 s, and the rest was the wait for the last few | | 3.2 |

Three nodes ended the history 24 to 36 s behind. The fullest disk had 3.0 GB free at its lowest, and 6.4 in the end. No machine had under 1.3 GiB of memory available.

## Not built

| Option | Would gain, by our estimate | Why not |
| --- | --- | --- |
| Our own sorted runs of ids | A tenth of all work, and most of the last minute | A second store, with its own damage, scrub, erasing and rebuilding |
| Universal compaction for ids | The same last minute | Erasing a generation would rewrite all ids, once for each shard |
| Portions with ready edges in place of other shards' rows | 5 percent of history | A second path through the writer |
| Compressing identifiers in the log | 25 s | The backlog is bounded by the log's bytes, which would no longer tell its memory |
