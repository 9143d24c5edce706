# The figures of release 0.1.0

A rate is *sustained* if it meets [every condition](../docs/performance.md) for ten minutes. [One machine](#one-machine) sustains 20,000 a second on a twentieth
of Meridian's data. **At full size no rate is shown to be sustained, and 30,000 a second is not met.** The search and the sharing of work have changed since that
was measured, and have run only on [less data](#from-8-to-32-nodes). [Sizing](../docs/install.md#choose-the-machines) turns these figures into machines.

## Full size

The data was `meridian` at scale 1 from seed 31: 200 million accounts and 1.5 billion transfers. It ran on 32 graph nodes and 5 for the log, with
TLS and a client on another machine. Each node was a virtual machine with 4 AMD EPYC cores and 16 GiB. Their traffic passes through tunnels that use
the nodes' own cores, and their speeds differ over twofold.

**The hosts were busy, and that sets these figures.** A ping between loaded nodes took 4 to 6 ms, and the median decision took 65 ms at 100 a second.
[On quiet hosts](full-size.md#the-first-runs-figures) an earlier commit had a median of 44 ms at 15,000 a second, and came much nearer the aim.

The commit was `8b84694`, with default settings. Every run was made once, in this order, and the first just after a start of all nodes. The journal has
[the other runs on this data](full-size.md#the-second-run), which were for tuning or gave up.

```sh
ringwatch init --dir hub --log-only --hosts H1,…,H37                # then `ringwatch node` on each host
ringwatch generate --dir hub --seed 31 --scale 1 --part 1/4         # and 2/4 to 4/4 beside it
ringwatch bench --dir hub --seed 31 --scale 1 --rate 15000 --approvals 100 --csv run.csv
bench/plot seconds <run.csv >run.svg
```

| Ring window | Request | Rate a second | Seconds | p50 ms | p99 ms | Timeouts | Refusals | Slowest alert, s | Result |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| none | JSON | 10,000 | 20 | 64 | 111 | 0.100% | 0 | 0.4 | pass |
| none | JSON | 14,000 | 25 | 67 | 117 | 0.118% | 0 | 0.4 | miss |
| none | JSON | 18,000 | 25 | 72 | 126 | 0.19% | 0 | 0.5 | miss |
| none | JSON | 22,000 | 20 | 78 | 146 | 0.75% | 0 | 0.5 | miss |
| none | JSON | 30,000 | 15 | 109 | 195 | 9.9% | 4,204 | 3.3 | miss |
| 48 hours | JSON | 30,000 | 20 | 77 | 122 | 0.051% | 0 | 0.9 | pass |
| 48 hours | JSON | 40,000 | 20 | 85 | 182 | 0.24% | 0 | 0.9 | miss |
| 48 hours | NDJSON of 100 | 60,000 | 15 | 152 | 2,134 | 17% | 906 | 4.6 | miss |
| none, at `cc53323`, 20 minutes later | JSON | 15,000 | 60 | 98 | 171 | 2.5% | 1,090 | 2.4 | miss |

No checked answer was wrong, and every planted case came out right. Only the last run made the separate search of approvals. With no window
10.7 percent of transfers were held and 7.2 percent reviewed. With 48 hours it was 2.2 and 8.4 percent. An alert's delay counts from when its
transfer was first due to be sent, so it includes any refusals.

### Where it goes

These are typical of the graph nodes at 24,000 a second, in a build of `62c4ca7` with added timers and three check threads.

| Work | Cores on each node |
| --- | ---: |
| The tunnels and the kernel's workers | 1.05 |
| Checks and their questions | 0.65 |
| Messages between nodes | 0.27 |
| Writer | 0.26 |
| The ledger and ingest | 0.22 |
| HTTP | 0.2 |
| RocksDB's compactions | 0.55 on one node in six |
| Idle | 0.5 to 1.6 |

A transfer was saved after 15 ms and announced after 36. Its checks took 14, and the answer left at 70, all at the median. So the three trips through
the log are four fifths of a decision, though a commit itself took 5.5 ms. The graph nodes' processes spent about 2.3 ms of processor time on each transfer.
One copy of a live transfer takes 205 bytes of disk with its row and alerts, and the nodes send 8.5 KB for it, as measured at `31a7429`.

### Through failures

One run of 240 s at 20,000 a second, at `cc53323`, met these faults in turn. The hosts were busier still: with no fault, 200 to 1,400 timed out each second.
No checked answer was wrong, and all 20,858 planted cases came out right. Over the whole run the p99 was 3.3 s, 5.7 percent timed out and the
slowest alert took 16 s, so **losing the leader breaks the promises about time**.

| Second | Fault | Timeouts in the next 5 s | Refusals | Seconds with refusals |
| ---: | --- | ---: | ---: | ---: |
| 0 | None | 6,351 | 0 | 0 |
| 20 | A graph node frozen for 5 s | 7,195 | 0 | 0 |
| 40 | A follower of the log killed | 5,746 | 0 | 0 |
| 90 | The leader frozen for 5 s | 21,241 | 329,599 | 21 |
| 120 | The leader killed | 19,512 | 58,417 | 11 |
| 160 | A graph node killed | 3,185 | 0 | 0 |
| 205 | All three copies of a shard frozen for 2 s | 32,768 | 183,540 | 14 |

A new leader was elected in about 0.3 s, but was slow for its first two seconds. [The likely cause](replacing-a-leader.md#why-a-new-leader-was-slow) is gone,
and the later code has [met these faults](#faults-at-30000-a-second) only on less data.

### Loading and recovery

| | |
| --- | --- |
| Loading 1.85 billion rows, at `3b3ee3d` | 46 minutes |
| A graph node's disk after that | 15.5 to 18 GiB |
| A member of the log, restarted under load | 25 to 41 s |
| A graph node, restarted under load | 28 and 38 s |
| All nodes killed and started together | 32 and 35 s |
| The same with no stored mule filter | 2 minutes, and slower for 4 more, with 0.1.0 |
| A graph node with an empty disk, under load for its first 90 s, at `31a7429` | 8.5 minutes |

Most of a start goes to [warming up](warm-up.md).

## From 8 to 32 nodes

**The rate rises from 8 graph nodes to 16, and then hardly at all.** The aim of 1.7 times for each doubling is not met. These runs are of `60d1003`, on
machines of the same kind with 5 more for the log. The data was `meridian` at scale 0.02 from seed 47, which no tuning used. Each cluster was loaded afresh and
warmed for 45 s. Each rate ran once, for 12 s, in rising steps of about a fifth.

| Graph nodes | Highest rate that passed | Its p50; p99 ms; timeouts | At 36,000: p99 ms; timeouts | At 43,000 |
| ---: | ---: | --- | --- | --- |
| 8 | 25,000 | 50; 95; 0.095% | overloaded | not tried |
| 16 | 30,000 | 64; 114; 0.009% | 144; 0.59% | overloaded |
| 32 | 30,000 | 72; 125; 0.038% | 141; 0.117% | 170; 1.0% |

The median rises with the nodes at any rate, which leaves less of the deadline for checks. While the 32 were warming, just after their import, one alert
took 8.9 s, for a cause that was not traced.

### Faults at 30,000 a second

The cluster of 32 then ran for 130 s at its highest rate. **This is a fiftieth of the full size.** No checked answer was wrong, and all 15,495 planted
cases came out right. Over the whole run the p99 was 1.1 s, 1.1 percent timed out and the slowest alert took 7.3 s, counted from before its refusals.
So **losing the leader breaks the promises about time**.

| Second | Fault | Timeouts in the next 5 s | Refusals | Seconds with refusals |
| ---: | --- | ---: | ---: | ---: |
| 9 | None | 13 | 0 | 0 |
| 18 | A graph node frozen for 5 s | 69 | 0 | 0 |
| 36 | The leader frozen for 5 s | 24,649 | 87,515 | 11 |
| 60 | A follower of the log killed | 363 | 0 | 0 |
| 78 | A graph node killed | 545 | 0 | 0 |
| 108 | The leader killed | 8,991 | 11,528 | 6 |

## One machine

**20,000 single JSON requests a second are sustained.** No higher rate was tried for them. Five nodes and the client shared a virtual machine with
32 AMD EPYC cores, 128 GiB and one virtual disk, without TLS. The commit was `ae880d5`, with default rules. The data was `meridian` at scale 0.05, whose
hubs have their full size, from seed 6217, which no tuning used. Loading took 254 s. Each run was made once, in this order, on one load.

| Request | Rate a second | Seconds | p50 ms | p99 ms | Timeouts | Refusals | Slowest alert, s | Result |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| JSON, straight after the import | 6,000 | 10 | 25 | 44 | 0.000% | 0 | 14.3 | miss, by the alert |
| JSON | 10,000 | 90 | 25 | 41 | 0.000% | 0 | 0.2 | pass |
| JSON | **20,000** | **600** | 27 | 54 | 0.011% | 0 | 0.5 | **pass** |

No checked answer was wrong in any run, and every planted case came out right: 48,556 in the ten minutes. Only that run made the separate search
of approvals. The slowest alert includes a run's warm-up, and why the first run's was late was not traced. No sustained rate is shown for NDJSON: at
`ac0f72d`, requests of 100 at 28,000 a second timed out 0.102 percent in 30 s.

`bench/one-machine` starts, loads, warms, measures and removes a cluster. Its options after the seed and the scale go to `bench`. The table came from the
same steps, with several runs on one load. Their warm-ups were 25, 10 and 15 s.

```sh
bench/one-machine 6217 0.05 --rate 20000 --warm-up 15   # add --lines 100 for NDJSON
bench/one-machine 6217 0.05 --rate 8000 --search        # looks for the highest sustained rate; over an hour
```

The journal has [earlier runs](one-machine-speed.md), and [two early versions compared in turns](first-end-to-end.md).

### Against PostgreSQL

The baseline, `bench/postgres`, ran the ring check alone, with one copy, on another machine of the same kind, at the same scale but from seed 4271.
It loaded in 185 s. Each run lasted 15 s, and was made once. It met the limit on timeouts at no rate. With 1 percent allowed, it reached 8,500 a second.
Ringwatch's sustained rate is **2.35 times** that.

| Rate a second | p50 ms | p99 ms | Cut off |
| ---: | ---: | ---: | ---: |
| 1,000 | 1.9 | 82 | 0.57% |
| 2,000 | 3.5 | 81 | 0.70% |
| 4,000 | 3.6 | 76 | 0.69% |
| 8,000 | 6.2 | 95 | 0.71% |
| **8,500** | 10 | 111 | 0.77% |
| 9,000 | 230 | 597 | 0.80% |
| 10,000 | 1,586 | 3,277 | 0.77% |
| 12,000 and 16,000 | gave up | | |

```sh
bench/postgres/run --seed 4271 --scale 0.05 --rate 1000 --seconds 15 --warm-up 4 --timeout-percent 1 --sample 100
```

## Two cores

Five nodes on two cores give right answers, but have little time to spare. They start in 30 to 80 s. In one run, `taskset -c 0,1 ./ringwatch demo` streamed 40 transfers
a second with a p99 of 121 ms and no timeout. Other work on those cores soon makes transfers time out.
