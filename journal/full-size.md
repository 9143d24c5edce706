# The runs at full size

## The problem

Everything so far had run on a twentieth of Meridian's data. We loaded all of it on 32 machines and 5 for the log, to learn what breaks.
This is what we saw in that run and in [a second](#the-second-run), and where we guessed wrong.

## The first run's figures

Seed 21, at `31a7429` with timers, three check threads and the settings of `96f660b`. The hosts were quiet: a ping took about 2 ms under load.

| Ring window | Request | Rate a second | Seconds | p50 ms | p99 ms | Timeouts | Refusals | Slowest alert, s | Result |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| none | JSON | **15,000** | **600** | 44 | 86 | 0.044% | 2 | 1.2 | miss, by the refusals |
| none | JSON | 20,000 | 40 | 48 | 101 | 0.075% | 1 | 0.4 | miss, by the refusal |
| none | JSON | 25,000 | 40 | 46 | 91 | 0.027% | 5 | 1.3 | miss, by the refusals |
| none | NDJSON of 100 | 20,000 | 30 | 70 | 134 | 0.016% | 0 | 0.4 | pass |
| none | JSON | 30,000 | 30 | 62 | 143 | 0.72% | 4 | 1.5 | miss |
| 48 hours | JSON | 30,000 | 40 | 45 | 80 | 0.022% | 1 | 0.7 | miss, by the refusal |
| 48 hours | JSON | 45,000 | 30 | 55 | 108 | 0.023% | 0 | 0.8 | pass |
| 48 hours | NDJSON of 100 | 60,000 | 30 | 79 | 163 | 3.3% | 50 | 2.2 | miss |
| none | JSON | **30,000** | **600** | 77 | 4,370 | 3.9% | 3,527,993 | 25.4 | miss |

At 30,000 a second:

| Work | Cores on each node |
| --- | ---: |
| The tunnels and the kernel's workers | 1.05 |
| Checks and their questions, 13 to a transfer | 0.69 |
| Messages between nodes | 0.26 |
| Writer | 0.22 |
| The ledger, ingest and following the log | 0.19 |
| HTTP | 0.18 |
| Garbage collection | 0.16 |
| RocksDB's compactions | 0.12 |

At 20,000 a second:

| Second | Fault | Seconds with a p99 over 150 ms | Timeouts | Refusals |
| ---: | --- | ---: | ---: | ---: |
| 30 | A graph node frozen for 5 s | 3 | 223 | 351 |
| 50 | All three copies of a shard frozen for 2 s | 8 | 26,320 | 93,697 |
| 70 | A follower of the log killed | 1 | 1,682 | 0 |
| 100 | The leader frozen for 5 s | 11 | 23,192 | 103,391 |
| 120 | The leader killed | 7 | 31,106 | 31,203 |
| 140 | A graph node killed | 1 | 244 | 0 |
| 170 | A graph node killed, and its disk emptied | 2 | 3,384 | 363 |

| | |
| --- | --- |
| Loading 1.85 billion rows, at `377a7aa`, with the writers' priority raised by hand for the last 24 minutes | 37.5 minutes |
| A graph node's disk after that | 15 to 17.5 GiB, of which edges are 5.9 to 6.9 |
| A member of the log, restarted under load | 19 and 24 s |
| A graph node, restarted under load | 106 s |
| A graph node with an empty disk, under load for its first 90 s | 8.5 minutes |
| All nodes killed and started together | 5 minutes |

## Loading

We expected the log's leader to limit an import. It had two cores idle. The limit was the slowest writer, at three quarters of a core, since an
import waits for any node that is 700 ms behind. Stalls of up to 2 s came on one node or another all the time. A third of that writer's time went
to hashing other shards' rows and testing them against the mule filter. From the 14th minute we raised the writers' priority by hand, and the rate rose from
about 650,000 rows a second to 780,000 and later 900,000, though the filter's background reading also thinned out then. An import may now run as far ahead of a writer as that node's
backlog holds, which is 2.7 s on these machines. That was not measured.

## Memory

The machines read 8 MiB around each page fault, and facts pass through the same page cache as the edges. We wanted no edge to be dropped from it.

| Way | Why not, or why |
| --- | --- |
| `MADV_RANDOM`, so that a fault costs one page | Linux then ignores that such pages were used, and drops them first |
| `mlock` | It needs a privilege, and a node that takes over a lost one's shards could be killed for it |
| **Touch every page every 20 s** | It needs nothing, and fails softly |

Only the last was built. Under load no node had a major fault, while each read 300 to 1,100 blocks of facts a second from disk, at 0.1 to 0.3 ms.

## A start takes minutes

After all nodes were killed, they were ready in 200 to 301 s. Each rebuilt its mule filter with 3.9 million questions, and each also answered
that many, on one thread. The filter is 12 million objects, whose collection paused nodes for up to 90 ms during the import.

We split off the last three fifths of that reading as a stage that a start need not wait for. It gained a tenth. The stages run side by side, so
the last was mostly done by the time the others were. Holding it back would make a node ready sooner and slower. The cure was to [store the filter](near-mule.md).

## Warming takes ten million checks

The first run after the start timed out 5 percent at 20,000 a second, and the next, at 25,000, did no better. Twenty minutes later 25,000 timed out
0.03 percent. Each node learns the legs between hubs by itself, and questions fell from about 25 a check to 14. We had thought of warming as a
matter of compilers.

## Settings

One run at 20,000 a second, with the settings changed every 15 s, while the nodes were still warming. Each row is the last 10 s of its turn.

| Positions in a run | Strained copies spared | Gap on a link, ms; burst | p50 ms | p99 ms | Timeouts |
| --- | --- | --- | --- | --- | --- |
| 32 | yes | 1.5; 2 | 49 | 108 | 0.23% |
| 128 | yes | 1.5; 2 | 47 | 100 | 0.09% |
| 128 | no | 1.5; 2 | 50 | 127 | 0.64% |
| 128 | yes | 2.5; 1 | 52 | 113 | 0.22% |
| 64 | yes | 1.5; 1 | 47 | 99 | 0.12% |
| 256 | yes | 1.5; 1 | 51 | 142 | 12% |
| 32 | no | 2.5; 1 | 52 | 124 | 0.48% |

We took runs of 96. We blamed the 12 percent on the runs of 256, and were wrong, or partly so: see the next section.

## A stall every five minutes

The ten-minute run had its worst second at 240 s and its next but one at 540 s. Both lay a multiple of 300 s after the nodes' start, as did the bad
turn above. The JVM was told to trim the C heap every five minutes, which holds up RocksDB's allocations, and all nodes had started in the same second.
Each got its own period, and later [the trim went](stalls.md).

That run also refused 2 requests of 9 million, each alone. By our reading they had waited out their deadline in a pause
of their node, which refused such requests. A pause is no overload, so they now get their row, as a timeout.

## The second run

Seed 31, on new machines. Their hosts grew busier as it went on: they took up to 0.7 of a core from a member of the log, a ping under load took
4 to 6 ms, and the median at 100 transfers a second went from about 42 ms to 65. So it cannot be compared with the first. We did not
run the old build in turns with the new. But at the end the old one, `3b3ee3d`, on the same machines with next to no data, had a median of 68 to 88 ms
at 2,000 a second, so the hosts alone can explain it. Which member led mattered too: the median at 20,000 was 95 ms under one and 125 under another. Each kind of thread, the tunnels' too, took about a quarter more for each transfer than before.

The stored mule filter and the shared legs did what they were for. With both at hand, all nodes were ready half a minute after a kill of all, and
the first minute of traffic was as good as the seventh. On the first start, with neither, 18,000 a second collapsed, as did 24,000 with
settings changed under it. With timers and three check threads, 22,000 a second ran for seven minutes with a p99 of 138 ms, 0.39 percent timeouts,
no refusal and no stall. A quarter of an hour later 20,000 timed out 1.07 percent, and 24,000 timed out 3.8, while we tried settings.

### Asking in steps

The tunnels cost about 100 µs a packet, and half the packets are questions. A large search needs all of a round's answers anyway, so we let each
loop hold its next questions until the last were answered, for 5 ms at most (`62c4ca7`). We expected a quarter of the packets. The same commit asked a slow copy's twin.
Each row is 14 s or less of one run, on one node.

| Rate | Setting | Segments in a second, the tunnel's own included | Idle cores | p50 ms | p99 ms |
| ---: | --- | ---: | ---: | ---: | ---: |
| 20,000 | As before | 20,900 | 1.5 | 63 | 137 |
| 20,000 | Steps of 3 ms | 19,600 | 1.7 | 57 | 120 |
| 20,000 | 3 ms between a link's packets | 15,300 | 2.0 | 56 | 121 |
| 20,000 | Runs of 192 | 15,900 | 2.1 | 54 | 117 |
| 20,000 | No sparing of strained copies | 15,500 | 1.8 | 52 | 100 |
| 20,000 | Entries 6 ms apart, and 4 ms between a node's messages to the leader | 18,600 | 2.1 | 55 | 102 |

The nodes were still learning legs, which explains the downward trend as well as any setting does. Later, at 24,000, steps gave 4.5 percent
timeouts between turns of 2.2 and 6.2 without them, and not asking the twin gave 5.5 between 5.8 and 3.6. Lower priority for the check threads
gave 2.2 to 6.2 against 1.8 to 3.6. Two check threads or three made no difference in four turns each. A link's own gap already gathers what
steps would, and the hosts' noise was larger than any of this. We removed the steps and the twin, and changed no setting.

### A cap that made things worse

The [cap on the tail](admission.md#floods-on-eight-machines) was chosen on quiet machines. On these, the tail was over 95 ms with no load at all.
When a frozen leader made the nodes crowded, each narrowed its window to the floor and stayed there: 4,500 a second of 20,000, until the client gave
up. A run at 15,000 gave up too, after three copies had been frozen. It was the mistake that the first design of admission had made, with a new number.

A model with one slow answer in eight showed the same, and an older fault behind it: with 0.5 percent timeouts at any load, the usual time was
cut in every period. A node now learns the tail that it has when it refuses nobody, and applies neither rule below that (`cc53323`). In the model,
under twice its capacity, it decides 71 percent of the capacity or more, against 3 before. From idle the worst of 20 seeds is still 31.

## Scaling on less data

At `cc53323`, on the second run's busy hosts and at scale 0.01, 8 graph nodes passed 12,000 a second, 16 passed 16,000, and 32 passed nothing: 1.7 percent
timed out at 12,000 while they warmed. Before those, a busy client had spoiled a series. At `60d1003`, on other hosts and at scale 0.02, it was
[25,000, 30,000 and 30,000](figures-of-0.1.0.md#from-8-to-32-nodes). The hosts differ too much to call that a gain: one set of eight machines carried
28,000 a second with a median of 32 ms, and an hour later, under another leader, refused at 4,000.

## What is left

- Packets and their tunnels take more of each node than the checks do.
- Each of a decision's three trips through the log has five hops. The leader could tell nodes of a commit in the acknowledgements that it sends
  them anyway, if followers passed entries on before the commit. That would save three hops of the fifteen.
- Near the highest rate, a frozen leader still costs most of a second's transfers, and then seconds of refusals. We had blamed its compiler,
  [wrongly](replacing-a-leader.md#why-a-new-leader-was-slow).
- The lead stays with a member whose host starves it.
- A copy that answers some questions is given 16 times the usual patience, so one that its host starves holds up checks until its strain is known.
