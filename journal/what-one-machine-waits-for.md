# What one machine waits for

## The problem

Five nodes and their client should sustain 80,000 transfers a second on 32 cores. They collapsed at 75,000 with seven cores idle, so we looked for a full thread, a lock or a fixed limit.
**We found none, and 80,000 is still out of reach.** A transfer takes about 350 µs with its client, so 80,000 would need 28 cores and leave nothing for a bad second.

Unless a table says otherwise, figures are from idle virtual machines with 32 AMD EPYC cores, without TLS. Microseconds are for each transfer, summed over the nodes, from each thread's `schedstat`.
A *ramp* is `bench --rate 90000 --warm-up 115` on a new cluster at scale 0.003. Its *knee* is the best five seconds of decisions in time. A knee is no sustained rate.

## A full machine has no idle cores to give

| Ramp with four check loops | Cores busy | Waiting for a core | Checks | Client | HTTP | Front | Writer | Optimising compiler |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 42,000 a second | 15.6 | 4.8 | 163 | 33 | 29 | 26 | 22 | 32 |
| 52,000 | 19.1 | 5.2 | 182 | 35 | 30 | 23 | 22 | 17 |
| 61,000 | 25.1 | 8.6 | 202 | 37 | 31 | 23 | 23 | 28 |
| Shedding, with 51,000 decided | 29.4 | 28.3 | 216 | 71 | 47 | 35 | 23 | 85 |

- A front loop is at most about a third busy before the knee, and a writer or an HTTP loop less. The check loops are the busiest, at 50 to 80 percent.
- Threads wait for cores while a third of the cores idle, since all five nodes wake for the same entry.
- The cores are not worth 32. `openssl speed -multi` gave 1,100 signatures a second for each of 16 processes, and 970 for each of 32. In one series the host also took 2 to 5 cores whenever we used over 20, and the knees were 32,000 to 45,000.

## The fall is a cliff, and feeds itself

In most ramps the p99 is near 100 ms, and within two seconds over 10,000 transfers a second time out. We did not find what starts it. What keeps it going is plain:

| Cost | Before | After |
| --- | ---: | ---: |
| The optimising compilers, in cores | 1 to 1.7 | 3.3 to 5 |
| The client, which resends what is refused, in µs | 35 | 70 to 86 |
| HTTP and the front loops | 52 | 80 to 87 |
| The query loops | under 3 | 13 to 29 |

A log of the compiler, from a smaller cluster, shows why it is so busy. The first timeout, refusal and resend take branches that were never taken, and each node threw away about 45 optimised methods within four seconds.
They were the hottest of the front loop and HTTP, such as `OwedChecks.onJudged` and `TransferRoutes.submit`. The query loops' work is probably the release of clean timeouts, since it came with that.

## Checks grow dearer as traffic comes

One run held 55,000 a second at scale 0.05, with large rings and `pass_through` on. That was before `6731b6c0`, which cured much of this growth in a smaller benchmark. We did not run it again.

| Seconds | 40 to 90, rising | 90 to 140 | 140 to 190 | 190 to 240 | 240 to 290 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Checks, µs | 171 | 178 | 192 | 217 | 238 |
| Cores busy | 15.0 | 20.0 | 20.3 | 22.5 | 26.1 |
| Timeouts | 43 | 118 | 113 | 1,965 | 162,782, with refusals |

No other large thread grew before the last column. It gave way when checks took 12 cores, which is 80 percent of the 15 loops. So it missed 55,000.

## What did not pay

| Idea | Knee | Checks at 52,000, µs | Verdict |
| --- | --- | --- | --- |
| As it is | 58,000; 54,000 | 175; 166 | |
| `MALLOC_ARENA_MAX=16`, not 1 | 64,000 | 167 | No thread was cheaper at equal rates, so one arena stays. One run cannot tell this knee from luck |
| Four check loops on each node, not three | 65,000 | 182 | Likewise, and each check costs more. Not kept |
| Four, on any of the cores | 58,000 | 191 | Keeping to a part of the cores still pays |
| Four, with entries 12 ms apart in a rush, not 6 | 61,000 | 175 | Saves about 4 µs in the log, for 14 ms. Not kept |
| No traps for branches that were never taken (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`), on the last table's seed | 59,000 | 196, against 157 to 164 | It falls just as steeply, with a third of the compiling. So thrown-away code deepens the fall, but does not start it |
| No limit in admission, on the busy host | 32,000; 42,000; 43,000, against 32,000; 38,000; 45,000 | | The limit is not what it waits for. Without it nothing is in time after the fall |

## HTTP, the front loop and the writer

We meant to halve these, and took off a few percent. Their profiles are as flat as [before](the-way-in.md): no method of ours has over 3 percent of the front loop, and the largest single item is the dispatch of interface calls.
Three quarters of HTTP are Vert.x, Netty and the kernel, and so is most of its garbage.

| Change | By itself, three runs in turns on six cores of a busy machine |
| --- | --- |
| `JoinedWrites` copies a flush's small buffers into one, in the server and the client | The server alone under `h2load`: 57,000 to 59,000, 50,000 to 52,000 and 51,000 to 54,000 a second became 61,000 to 66,000, 59,000 to 61,000 and 46,000 to 59,000. About a tenth |
| A batch's amounts and times are read once, and a debt's page is found in an array | `LedgerCosts`, 12 in a batch: 679, 628 and 525 ns became 605, 604 and 430, with a tenth less garbage. On 39 machines these were 6 percent of the front loop |
| Reasons become bits in a loop | Not timed. It searched up to a thousand lists, twice for each row with only weak findings |

A route for transfers that goes round Vert.x would save perhaps 15 µs. It would need a second copy of the rules for tokens, memory and draining, so we did not build it.

## `802408d5` against `282a9398`

Three ramps of each, in turns, from seed 90517, which no tuning used. The later build has these changes, cheaper searches, and five more checks. Ramps end at their fall, so they check no answers.

| | `802408d5` | `282a9398` |
| --- | --- | --- |
| Knee, thousands a second | 58, 68, 63 | 61, 63, 63 |
| Cores at 52,000, with the client | 19.0, 17.9, 18.9 | 17.8, 17.9, 18.6 |
| Checks, µs | 161, 160, 163 | 157, 158, 164 |
| HTTP | 33, 31, 32 | 28, 29, 29 |
| The client | 37, 34, 35 | 33, 32, 33 |
| Front loops | 25, 22, 23 | 23, 23, 24 |
| Writers | 23, 22, 22 | 21, 21, 22 |
| In time, eight seconds after the knee, thousands a second | 39, 54, 47 | 50, 37, 29 |

- **The peak is no higher.** HTTP is a tenth cheaper and the client a twentieth. The other ranges overlap.
- **The fall may be deeper now.** In two of the three, the query loops took 2 cores after it, and the compilers 5. The earlier build's query loops took nothing that showed.

## What starts the fall

`bench/ramp 7741 0.003 110000 115` reads the threads' times and the nodes' flight records. It ran three times for each build, in turns, each build with its own client.
The later one has a new admission, [cheaper releases](the-cost-of-a-release.md), [a rehearsal of bad seconds](rehearsing-the-bad-second.md) and changes to the searches.

| | `b670e946` | `a32ce87b` |
| --- | --- | --- |
| Knee, thousands a second | 66.9; 63.4; 62.5 | 64.0; 62.2; 62.7 |
| Cores busy in the 5 s before the fall | 24.0; 25.1; 22.4 | 24.4; 22.6; 22.1 |
| Threads that waited for a core | 6.5; 8.4; 5.2 | 8.5; 5.5; 4.9 |
| Cores of the 15 check loops | 11.2; 11.5; 10.7 | 10.8; 10.8; 10.8 |
| Cores of the five front loops | 1.5; 1.7; 1.4 | 1.6; 1.5; 1.5 |
| Cores of the optimising compilers | 1.9; 2.1; 1.3 | 2.4; 1.2; 0.6 |
| In time in the 6 s after the fall's first, thousands a second | 36; 34; 36 | 60; 47; 33 |

**The knee has not moved, and 80,000 is missed.** The fall was shallower in two runs of three.

- It is no pause, steal or disk. In the half seconds before the first hundreds of timeouts, no node collected for over 25 ms, the host took at most 20, and waits for the disk were at most 12.
- All six fell with the check loops 71 to 77 percent busy, at about 170 µs a transfer. Front loops and writers were about a third busy.
- **In all six, some node was flushing or merging in the three seconds before.** The loops that stood for 20 ms or more were mostly that upkeep and checks, the checks mostly inside a read of edges or facts.
- Compiling rose with the first timeouts, and in no run clearly before them.

So we think that upkeep takes the last slack from check loops that are three quarters full. **That is not shown.** Upkeep may run in most seconds at this rate, and every ramp had sent about as many transfers by its fall, so a checkpoint may come at about the same load each time.
At these costs 80,000 would need 13.7 of the 15 check loops, and 28 to 30 cores. So cheaper checks come first, whatever starts the fall.

## What to try next

1. Run a ramp of another steepness, and one with no checkpoints. If the knee moves, upkeep starts the fall.
2. Halve the checks' 170 µs, which are half of all.
3. Hold 55,000 for ten minutes at scale 0.05. The last rate that one machine sustained is the 50,000 of [0.2.0](five-nodes-on-32-cores.md).
