# Stalls that a node gave itself

## The problem

A transfer has 150 ms, so anything that holds the nodes up for a tenth of a second shows as timeouts. Two runs had misses with no fault near.

- In ten minutes at 10,000 a second on one machine, 10,618 of 10,800 timeouts fell in three seconds.
- The first hour's soak had 11,435 refusals. Many came in bursts of 100 to 250 in calm spells.

That soak shared a machine whose load went from 7 to 203, which could be blamed for anything. So the soak learnt to run on five
machines, each playing the same seeded timetable by itself, and to count calm spells apart from faults (1aa3715).

This page was written afterwards, from the commits and the logs that were left. Where a figure comes only from a commit, it says so.

## The C heap

RocksDB's freed memory piled up in the C heap: 570 MB free beside 382 MB in use. [Trimming it](retention.md#what-real-runs-found) every five minutes held
memory level, and was the stall of those three seconds.

| Option | What happened |
| --- | --- |
| Leave it | Resident memory rose from 1.76 to 2.04 GB in 12 minutes |
| Trim every five minutes | 60 to 80 ms each time, on all nodes in the same second |
| Give each node its own period | One node still stalls. Never measured |
| Fix glibc's mmap threshold at 256 KiB (kept, b40a301) | In 12 minutes at 4,000 a second, 1,492 MB rose to 1,741 by the seventh minute, and then only to 1,763 |
| Also limit the arenas to four | Tried on one node. Its figures are lost, and it was not kept |

Left alone, glibc raises the threshold whenever a mapped block is freed, so memtables come to live in its arenas. With a fixed one they go back
to the kernel as they are freed. The same run had a node with neither remedy, but only the first node's memory was recorded, so the
first and fourth rows are from different runs.

## Garbage taken for a full heap

Ingest refused while the heap was over 95 percent full. G1 lets new objects fill it to about that mark, so a node whose heap was half
garbage refused for seconds. Now new objects do not count, and the mark is 90 percent (055cb69). `HeapIT` fills a real heap both ways.

## Upkeep

Sealing, merging and touching the edge files each took a whole core, and nodes that had started together did so in the same second.
They now rest 2 ms for each 1 ms of work, unless an import, a rebuild or a stop waits for them. Each start also draws its own period between
checkpoints; the five nodes of one run showed 27 to 31 s. A lower priority was passed over, because a thread that is kept waiting holds up each pause of the collector.
No figure is left for this change alone.

## The collector

In the 12-minute run each node had other flags. G1 keeps room for its largest young generation, and so marked the old one at every checkpoint.

| Young generation | Nodes | Markings | Longest pause that ended one |
| --- | --- | --- | --- |
| Up to 60 percent, the default | 3 | 31 to 32 | 23 to 38 ms |
| Up to 20 percent | 2 | 6 | 64 and 92 ms |

So the cap made the pauses rarer and longer. A detailed log showed why they were long: unloading classes and compiled code took 38.5 of 40.7 ms,
45.2 of 49.6, and 49.0 of 52.7. A node has little to unload, so markings no longer try (ecf1e0e), and the cap stayed, at 25 percent (f5e138b).
A tenuring threshold of 1 ran on two of the nodes, and was not kept.

A node that is alone on its machine also takes its whole heap at the start, so that growing never waits for the kernel to find huge pages. That was not measured alone.

## The writer

RocksDB's memtable now gets a hint where each table's rising keys go. Its commit gives a fifth of a live writer's time as the saving. `FactBenchmark`, which
imports, shows none: 2.2 µs a transfer without the hint, and 2.2 and 2.4 with it. The ids' filters went from 10 to 14 bits in the same commit, and the store
from 1,287 to 1,296 MiB. One run showed 83 bytes a transfer where 65 had been, and the next 73, but that figure is read while compactions are still at work.

## What came of it

| Five machines, outside faults | Seconds | Timeouts | Refusals |
| --- | --- | --- | --- |
| 4,000 a second, mixed flags | 646 | 616, all but 3 in two seconds | 0 |
| 3,000 a second, a rehearsal | 414 | 4 | 0 |
| 3,000 a second, [the hour](figures-of-the-manual.md#an-hour-under-faults) | 2,941 | 2,201 | 0 |

In the hour, the pause that ends a marking had a median of 4 ms and a worst of 46, and no pause was over 48 ms. Resident memory was level from
minute 14, but for one step of about 60 MB.

## What is left

Two thirds of the hour's timeouts outside faults fell in three seconds, each 2 s after an audit had ended: 481, 505 and 499. Around the first, no node
had a long pause of the collector, and a real-time probe on each machine saw no gap. The audit ran beside node 0 and the client. Running it elsewhere would be the next test.
