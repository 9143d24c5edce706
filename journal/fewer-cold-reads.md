# Fewer cold reads

## The problem

At 16 bytes of memory for a copy of a transfer, five nodes on one disk [kept at most 40% of their rate](edges-beyond-memory.md#on-five-nodes). The target is 70%.
The disk gives about 55,000 reads a second, so 70% of 45,000 transfers allows 1.7 reads each. **We did not get there, and did not find the highest rates again.**

The *replay* here is a working copy of `SearchBenchmark` that counted reads by question and by the size of the list. It had one store and no cached lists, on seed 7311 at scale 0.01.
Figures are for each of about 100,000 transfers after the first 150,000, from one run. Counts repeat. The machine ran at a load of 80 to 220.

## Each change by itself

| At 16 bytes, each row on top of the last | Reads | Waits |
| --- | ---: | ---: |
| Before, as the metric counted them | 3.61 | |
| Before, as the disk saw them | 2.68 | 2.05 |
| Reads up to two pages apart make one request | 2.53 | 2.05 |
| A miss fetches 8 other buckets along, not 3 | 2.51 | 1.97 |
| A slice counts what remains without reading the band's far end | 2.41 | 1.80 |
| Three times the cache, which stands for pooling | 0.99 | 0.92 |

The metric had counted two reads of one page twice. So the six reads of five nodes were probably four or five.

## What lost

All but the last were switches in a working copy.

| Tried | Reads | Why not |
| --- | --- | --- |
| The largest lists whole, in 75 MB that the cache gave up | 2.37 for 2.41 | What the hubs saved, the middling accounts lost. Cached lists stood in for it, so the hubs kept their summaries |
| Blocks of accounts with 1,000 edges start with four uses | 2.31 for 2.41; pooled, 0.97 for 0.99 | Too little for a rule of its own |
| 512 nearby edges are read along, not 64 | 2.47; pooled, 0.97 | |
| The newer runs go cold before the cache shrinks, after 6% of live transfers | Pooled, 1.35 for 1.51. With cached lists and no pool, 2.15 for 1.86, earlier in the run | It helps one kind of cluster and hurts the other |
| Messages that come before a disk loop wakes share its call of the kernel (commit 942854c7) | | On five nodes, in turns of 10 s, the disk loops took 308 and 299 µs a transfer with it, and 303 and 301 without |

## Pooling

Under nine graph nodes in one site, all askers of a shard go to one copy once half of their own edges are cold. A larger cluster would have three times the busy links, and we did not try it.

**Real nodes read twice what the replay promised.** Five ran at scale 0.02 on 18 cores, each under its limit. They read 2.1 times a transfer at first, and 2.7 after 1.6 million live ones.
By then the newer runs took 55 MB of each node's 270, which leaves about 68 for the cache. And 2 to 13% of questions went to another copy, mostly as hedges. We did not separate those causes from the larger scale.
That run offered 9,000 a second for 145 s and missed: 1.5% timed out, nearly all in four stalls of a second or two. We did not find their cause. Other work shared the disk and the cores.

A second run went on with that data while the nodes were starved of cores. Then a third of the questions left home, and pooling gave 4.3 to 4.8 reads for 5.1 without.
An asker's own copy has no trip and no strain in its cost, so it wins just when all nodes are busy. Now it is priced like any other. Only `RoutesTest` shows that, and no real run.
Hedging later, and never early, gave 4.05 reads there and four times the timeouts, in one turn.

Pooling has a price when a node fails: the other copies have few of its blocks, and may not have thinned its hubs. We did not measure that.

## The first minute

We had blamed the empty caches. They cost little: on six cores, reads peaked at 5.9 a transfer and were 2.5 within a minute, at under 2,000 a second in all.

| A start of five at 16 bytes | Its warm-up |
| --- | --- |
| On six cores, all in the client's session | Refused from 450 a second on. Later the nodes had 2.0 cores, while threads waited for 17 |
| On six cores, a session each, twice | Refused from about 750 and 1,300 |
| On 18 cores, a session each | Rose to 5,000 with no refusal, and passed |
| The same beside more work | Refused for over a minute |

The bad starts were starved of cores. This kernel shares them out by session, and `bench/memory` had put five nodes and the client in one, so that together they weighed as much as one build beside them. It now starts them as `up` does.
In the last row a trip through the log, which reads no edge, took 50 to 180 ms. Admission then let about ten transfers into each node for half a minute, and the client's retries kept it shedding. That part is not mended.

## Cached lists

They had a twelfth of the memory for edges. At full size and 16 bytes that is 170 MB, and the nine hubs take 351. Their room now follows the size of the node's edge files, which gives about 400. That is worked out, and not measured.

## As the data grows

`MemoryBenchmark` ran once at each scale, on seed 52817, with one node's share among 33 and only a check's first reads. It had the lowest priority, so the seconds are noise.

| Scale | Million copies | Bytes each: in files; of memory at least | Opening at 16 bytes, s | Reads at 32; 16; 12 bytes | CPU µs: whole; 32; 16; 12 |
| ---: | ---: | --- | ---: | --- | --- |
| 0.02 | 2.4 | 46.3; 10.5 | 0.5 | 0.48; 0.94; 1.11 | 10; 46; 65; 86 |
| 0.05 | 6.1 | 46.1; 10.4 | 0.6 | 0.49; 0.97; 1.13 | 9; 39; 72; 81 |
| 0.1 | 13.2 | 45.9; 10.1 | 0.9 | 0.50; 0.98; 1.13 | 10; 42; 68; 76 |
| 0.2 | 27.5 | 45.8; 9.9 | 1.6 | 0.53; 0.99; 1.15 | 9; 43; 60; 76 |

So memory grows in step with the data, and a first read costs the same. Each shard had one run. With 6% in newer runs the replay's least was 11.2 bytes, or 12 with the merges' share.

## Cold runs with other things

One real cluster was loaded by 0.1.0 at scale 0.0002, and upgraded into 17 bytes. It was backed up, rebuilt an emptied node, was restored under the same limit, and then forgot its history, after which the runs came back whole.
No checked answer was wrong after any step, and three audits held. `ColdEdgesTest` now also backs up and rebuilds from rotten cold runs, and `StoredRunsTest` reads three releases' runs cold.

## What is left to try

- A pooled node could keep newer runs whole, and summaries at all, only for the shards that it is home to. At scale 0.02 that would double its cache.
- A newer run's directory takes four times what its summary does.
