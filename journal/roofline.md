# What a transfer needs, and what it takes

## The problem

At `1812168` no rate passed at full size. Five nodes on one machine burnt 7 cores before the first transfer, and 0.5 ms for each. A
skeleton that only sends the same messages, with three trips through a log, answered 30,000 a second on 37 small machines in 47 ms,
where we took 155 and timed out a third. Before rebuilding anything we worked out what each stage must cost, to see where the gap lay.

## The prices

| | On one large machine | On the small virtual machines |
| --- | --- | --- |
| A packet, sent and received | about 10 µs | about 100 µs, since tunnels run on the machine's own cores |
| Waking a sleeping thread | 5 to 10 µs, and then cold caches | 20 µs or more |
| A miss in the last cache | 0.1 µs | 0.1 µs, and as much again for a TLB miss under nested paging |
| A hop | 0.05 ms | 1.5 to 3 ms |
| A read of RocksDB | 5 to 25 µs | the same, or 0.2 ms from disk |

These are rough, and come from earlier profiles. They were good enough to rank the stages.

## For each transfer

The needs are estimates. What it took is from profiles of `1812168`: five nodes at scale 0.02, and 32 + 5 at full size.

| Stage | Bytes | Cache misses | Needs, µs | Took on five nodes | Took on 32 |
| --- | --- | --- | ---: | ---: | ---: |
| HTTP/2, TLS, JSON, the reply | 250 in, 170 out | few | 10 | 80 | 180 |
| Into the log and out to every node | 100 to each | none: it streams | 0.2 on each node | 25 | 260 |
| Six edges, and three copies of id, transfer and row | 6 × 24, 3 × 200 | 12 | 15 | 80, and 70 of compaction | 260, and 100 |
| Ring search: 19 probes of 4 runs | 1,500 | about 200 | 40 on five nodes, 100 at full size | 230 with the next | 780 with the next |
| Mule and flow checks | none, mostly | 3 | 1, and 30 for one in 14 | | |
| Questions between nodes | 13 a check, then | | 5 | 25 | 280 |
| **All** | | | **about 75, or 140 at full size** | **500** | **1,900** |

## For each second, at any rate

An entry every 3 to 4 ms makes about 300 a second.

| | Needs | Took |
| --- | --- | --- |
| The log: 4 appends, 4 acknowledgements and 5 syncs an entry | 2,400 packets, 1,500 syncs and 4,500 wake-ups: 0.2 of a core | 2.5 cores |
| Each of five nodes: three or four threads wake once an entry | 6,000 wake-ups: 0.1 of a core | about 4.5 cores |
| Each of 32 nodes: a packet to ten peers every 3 ms, and as many back | 3,300 packets out: 0.35 to 0.7 of a core, in the tunnels | 7,600 packets, 1 core in the tunnels |

So the fixed costs were ten to twenty times their need and the added ones about seven. Nearly all of the excess lay in hand-offs,
objects and RocksDB, and little in the search itself. In time, 15 hops and the batching of three trips need about 40 ms of the 130
on the small machines, and each round of a search 6 to 10. That leaves room for eight rounds, if nothing queues.

## How to see the costs

`ringwatch bench --costs` scrapes every node before and after a run, and prints what each counter rose by for each transfer: each
thread's time, switches and waits for a core, packets, bytes, hedges, allocation and timeouts by cause. `bench/costs` does that at
two rates on five local nodes, and fits the fixed and the added cost. A fit at two rates overstates the fixed part, since batches
that fill up are cheaper than they look at the low rate.

## After the rebuild

Microseconds of processor time for each transfer, fixed costs included, from `bench --costs`. Five nodes: `1180222` at 15,000 a second and scale 0.01. Full size: 30,000 a second, summed over 37 nodes.

| Threads | Needs | Five nodes | Full size |
| --- | ---: | ---: | ---: |
| HTTP | 10 | 63 | 150 |
| The log's members | 13 | 63 | 39 |
| The front loop: ingest, the ledger, ordering | 10 | 44 | 186 |
| The mesh | 5 | 48 | 371 |
| Checks and their answers | 45, or 105 | 170 | 557 |
| The writer, sorting and compactions | 20 | 120 | 167 |
| **All** | **about 100, or 160** | **550** | **1,560** |

On five nodes the fixed cost fell from 6.5 cores to 2.7, but the added cost only from 0.49 ms to 0.38. At full size the processes took 1.9 ms before. We had
guessed that objects and RocksDB were most of the excess, and removing them from the ordinary check gained less than that promised. The profile is flat now. On the
small machines two thirds of the mesh's time is in the kernel, and a transfer still makes 215 KB of garbage.

## Packets, by their cause

[Counting them](halving-the-packets.md) showed that many went to copies that only looked quicker, by our reckoning a quarter. That entry has what each cause needs: about 2,300 packets a second
for a graph node at 30,000, where it sent 4,000. `bench --costs` now prints them by the message that made each leave, with TCP's bare segments and the parts of a question's trip.
The front loop's row now includes the main line's sockets, and `check-sockets` has the questions' sockets and the answers that are made there.

## The way in, at 60,000 a second

`37b8aaa1` at scale 0.1 on 38 machines, in µs for each transfer. The last column is the same work in a warm loop, on one machine.

| Threads | Needs | Took | Of that, sleeping, waking and the kernel | Warm |
| --- | ---: | ---: | ---: | --- |
| HTTP | 18 | 61 | about 12 | 3 for parsing and the reply, and 18 with the codec and a socket |
| The front loops | 10 | 89 | about 22 | 4 for 38 ledgers |
| The writers | 20 | 39 | about 2 | not timed |

The front loops took 5.4 cores, and 5.7 at half the rate at full size, so their cost is nearly all fixed. [The way in](the-way-in.md) has what was trimmed since, and why the rest stays.

## The checks, in one thread

`SearchBenchmark` at scale 0.1 under `graded`, for all three checks of a transfer with their answers and codecs. [The whole check's tail](the-whole-checks-tail.md) has the method, and what each change gained.

| For each transfer | Needs | Before | After |
| --- | --- | ---: | ---: |
| Questions | About 3: the two ends, and a ring's names | 6.1 | 4.8 |
| Probes | 5, if no edge that leads nowhere were listed | 11.3 | 8.9 |
| KB allocated; for a ring check of one round | A few | 61; 12.5 | 50; 11.3 |
| µs, on an overloaded machine | 45 | 241 to 273 | 206 to 223 |

The last row's "before" already has the cached lists. None of this was measured on many machines.

## The checks at full size

Two runs at 60,000 a second on 33 + 5 machines, for each transfer that was decided. The first shed a fifth of its load, and the second passed. They had other hosts, and differ in [the search](no-single-cure-for-rounds.md) and in much else.

| | Needs | `27751d00` | The later run |
| --- | --- | ---: | ---: |
| The check loops, µs | 105 | 374 | 298 |
| Their sockets' thread, µs | | 207 | 165 |
| Questions | About 3 | 6.3 | 6.4 |
| KB of questions and answers | | 4.4 | 3.5 |
| KB of garbage, all threads | | 173 | 168 |

| Share of a graph node's profile | `27751d00` | The later run |
| --- | ---: | ---: |
| Listing edges at the shards | 5.9% | 9.1% |
| The hunt along known legs | 7.9% | 4.5% |
| Reading transfers for evidence | 3.0% | 4.1% |
| Scans of RocksDB, mostly for paths to mules | 3.8% | 3.9% |

Both kinds of thread took as many cores as before, 17.9 and 9.9, for a quarter more decisions. Much of that is fixed, so part of the fall is only the higher rate. The loops are still near three times their need.
We did not find out why listing rose. It now packs its answers, and the runs have gained a way to be read from disk.

## Five nodes at 45,000 a second

Scale 0.05 on 32 cores, in µs for each transfer. The columns are the first pair of runs from [that entry](five-nodes-on-32-cores.md#together).

| Threads | Needs | Before | In a rush, on their own cores |
| --- | ---: | ---: | ---: |
| Checks, their sockets and their reads of the disk | 50 | 189 | 175 |
| HTTP | 18 | 35 | 30 |
| The writer, compressing and merges | 20 | 45 | 43 |
| The front loop | 10 | 28 | 22 |
| The log's members | 5 | 24 | 13 |
| Compilers in their first minute, collectors and the rest | | 47 | 40 |
| **All** | **about 100** | **368** | **323** |

The client takes 35 more. The processes get about 27 of the cores before queues form, so 80,000 a second would need the nodes near 270, with room for checkpoints and compactions.
