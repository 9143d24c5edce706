# Batching and the collector on one machine

Five nodes on 32 cores took about 40 ms for a decision at 10,000 a second, and used 12 to 16 cores for it. No thread was
near a full core. In a profile, taken under overload, nearly a quarter of the time was in system calls, most of it switching threads.

All runs here used seed 7 at scale 0.002, each once, on virtual machines whose hosts differed in load.

## Batching

A scratch build changed the settings every 4 s during one run at 14,000 a second, and timed the log's commits.
Each figure covers 3 s. The first and last rows are the same setting, so their difference is the drift.

| Entries under way | Gap between entries, ms | Gap on a link, µs | p50 ms, G1 | p50 ms, ZGC | Commit ms, G1 | Entries a second | Cores, with client |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 2 | 1 | 500 | 32 | 35 | 4.5 | 385 | 18.1 |
| 2 | 1 | 0 | 29 | 34 | 4.0 | 418 | 17.9 |
| 2 | 1 | 200 | 26 | 38 | 3.8 | 455 | 16.3 |
| 1 | 1 | 200 | 23 | 31 | 2.9 | 286 | 15.4 |
| 4 | 1 | 200 | 32 | 39 | 4.8 | 693 | 17.4 |
| 3 | 3 | 200 | 24 | 30 | 3.2 | 317 | 15.3 |
| 2 | 1 | 500 | 28 | 29 | 3.8 | 453 | 16.4 |

We expected more entries under way to cut the wait. They raised it: each commit got slower, and a decision needs three.
We chose three under way and 3 ms apart. It did as well as one at a time, and a slow or lost entry does not hold up the next.

The link's gap stayed at 500 µs. A shorter one saved about 2 ms here, but packets cost far more between machines.
An uplink gap of 1.5 ms instead of 0.5 was worse in both runs (31 and 52 ms). Using one or two check loops instead of three,
or gathering questions for 0.5 ms, made no difference beyond the drift.

## The collector

| Flags | Pauses over 10 ms, five nodes | Longest, ms | At 14,000 a second | Cold ramp on a busy host: refusing by |
| --- | ---: | ---: | --- | ---: |
| G1 | 158 in 47 s | 61 | collapsed while warming | |
| G1, huge pages, 6 GiB touched at start | 102 in 87 s | 96 | worst second's p99 76 ms | 10,000 (heap not touched) |
| ZGC, 6 GiB touched at start | 4 in 97 s | 15 | worst second's p99 110 ms | 5,000 (heap not touched) |

ZGC all but removes the pauses, yet it gave no better latency and fell over sooner when cold. We kept G1, with huge pages and a
quarter of the heap as its floor, since a full initial heap would take memory from the mapped graph. The evidence is thin:
ZGC on warm nodes over ten minutes is untested, and G1's pauses may be what spoils longer runs.
A 400 MiB young generation with early promotion still paused for up to 50 ms. Pinning each node to six cores refused by 4,000,
though the host was at its busiest then.

## Where this tuning ended

Single runs at `f5ea8d3`, on seed 11 at scale 0.05, which loaded in 559 s.

| Request | Rate a second | Seconds | p50 ms | p99 ms | Timeouts | Refusals | Slowest alert, s | Result |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| JSON, cold nodes | 4,800 | 20 | 20 | 117 | 0.000% | 534 | 1.2 | miss |
| JSON | 8,000 | 20 | 23 | 37 | 0.000% | 0 | 0.2 | pass |
| JSON | 12,000 | 20 | 24 | 41 | 0.000% | 0 | 0.2 | pass |
| JSON | 16,000 | 20 | 26 | 44 | 0.001% | 0 | 0.3 | pass |
| JSON | **20,000** | 20 | 32 | 64 | 0.021% | 0 | 0.3 | pass |
| JSON | 25,000 | under 20 | 4,305 | 13,017 | 0.020% | 768,953 | 16.7 | gave up |
| JSON | 10,000 | 40 | 23 | 38 | 0.000% | 0 | 0.2 | pass |
| NDJSON of 100 | **20,000** | 20 | 44 | 80 | 0.000% | 0 | 0.2 | pass |
| NDJSON of 100 | 30,000 | 20 | 140 | 6,918 | 1.038% | 5,076 | 11.6 | miss |
| JSON | 20,000 | 120 | 29 | 1,051 | 0.255% | 45,097 | 3.3 | miss |
| JSON | 15,000 | 120 | 25 | 58 | 0.049% | 575 | 1.2 | miss |

The five nodes used 19 cores in the passing run at 20,000 JSON requests a second:

| Threads | Cores |
| --- | ---: |
| Checks and their questions | 6.3 |
| Writers | 3.2 |
| The replicated log | 2.5 |
| HTTP | 2.4 |
| Messages between nodes | 1.6 |
| The ledger and ingest | 1.2 |
| RocksDB's flushes and compactions | 0.9 |

The busiest thread was a writer, at 65% of a core. An import is limited by the writers, which then run at over 90%.

## What was left then

- **A cold node is slow.** After 24 s of load the compilers of five nodes still took three to four cores. That spoiled most of
  our short runs, and is why `bench/one-machine` warms first.
- **Overload feeds itself.** Refused requests come back a second later, on top of the new ones. In one run commits took 5 ms and
  checks 7 ms while 65,000 requests a second were refused, and the run never recovered.
- **Hedges followed overload.** At 14,000 a second, mostly under 0.1% of questions were asked twice. In overload it reached
  hundreds of thousands in 3 s at worst. We did not change them.
- **The writer is the busiest thread,** and its largest cost is RocksDB's memtable. We did not change it.

## Long runs that missed

These were on quiet 32-core machines at scale 0.05, each once. At `935b113`, on seed 21, 8,000 a second for 240 s had a p99 of 43 ms and a
slowest alert of 0.73 s. But 0.148% timed out, all within two seconds, and we did not find the cause.

At `614c1fa`, on seed 4271, which loaded in 269 s, no rate was sustained. The nodes were restarted and warmed before each JSON run.

| Request | Rate a second | Seconds | p50 ms | p99 ms | Timeouts | Refusals | Slowest alert, s | Result |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| JSON | 20,000 | stopped after 7 | | | 0.39% | 56,467 | | miss, cause not traced |
| JSON | 14,000 | stopped after 209 | | | 0.52% | 28,422 | | miss, in one stall |
| JSON | **10,000** | **600** | 26 | 57 | 0.18% | 0 | 1.2 | miss, by the timeouts |
| NDJSON of 100 | 20,000 | 30 | 51 | 123 | 0.013% | 0 | 0.3 | pass |
| NDJSON of 100 | 28,000 | 20 | 55 | 138 | 0.041% | 0 | 0.5 | pass |

Of the long run's 10,800 timeouts, 10,618 fell in three seconds in which all five nodes were due to trim their C heaps, as did the stall
at 14,000. [Stalls](stalls.md) takes it from there.

At `ac0f72d` the first attempt at 20,000 a second held for ten minutes, as the table below shows. Much changed
between the two commits, so no one change can take the credit. NDJSON at 28,000 did no better than before: 0.102% timed out in 30 s, against
0.041% in 20 s. The seeds differed, and the later graph held 20 million live transfers by then.

These are those runs, on seed 8363, with a restart before the first and each long one. [Performance](figures-of-0.1.0.md#one-machine) has later ones.

| Request | Rate a second | Seconds | p50 ms | p99 ms | Timeouts | Refusals | Slowest alert, s | Result |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| JSON | 14,000 | 30 | 26 | 45 | 0.000% | 0 | 0.2 | pass |
| JSON | 17,500 | 30 | 27 | 51 | 0.000% | 0 | 0.2 | pass |
| JSON | 20,000 | 30 | 28 | 48 | 0.000% | 0 | 0.2 | pass |
| JSON | **20,000** | **600** | 30 | 61 | 0.046% | 0 | 0.7 | **pass** |
| JSON | 10,000 | 540 | 25 | 43 | 0.0001% | 0 | 0.3 | pass |
| NDJSON of 100 | 28,000 | 30 | 57 | 141 | 0.102% | 0 | 0.7 | miss, by the timeouts |
| NDJSON of 100 | 40,000 | under 30 | 3,193 | 16,319 | 0.25% | 19,823 | 21.3 | gave up |

No checked answer was wrong in any run, and every planted case came out right: 49,145 in the ten minutes. Only the two long runs made the separate search
of approvals. Of the ten minutes' 5,482 timeouts, 5,003 fell in three seconds of the ninth minute, for a cause that was not traced. Two more such
spells would have made it a miss. No sustained rate is shown for NDJSON.
