# What limits five nodes on 32 cores

## The problem

Five nodes and their client should sustain 80,000 transfers a second on one machine of 32 cores. They carried about 50,000, and shed at 65,000. We did not know whether one thread was full, or the machine, or whether admission shed too soon.
**It is the machine. We saved about a tenth of the processor time, and 80,000 is still out of reach.**

All timings are from virtual machines with 32 AMD EPYC cores that did nothing else. Microseconds are for each transfer, summed over the nodes.

## What gives way

`f3f37b21` held scale 0.05 from seed 4417. Six runs shared that data, and each added about 2.5 million transfers. Each restarted the nodes, and measured 12 s at 45,000 a second and then at 60,000. Every other run had five check loops on each node, not three.

| Run | Loops | At 45,000: checks; writers, µs | At 60,000 | Cores of nodes and client | Check loops waiting for a core |
| ---: | ---: | --- | --- | ---: | ---: |
| 1 | 3 | 170; 35 | pass, p99 70 ms | 23.5 | 0.7 |
| 2 | 5 | 196; 43 | shed | 27.3 | 6.9 |
| 3 | 3 | 180; 45 | pass, p99 75 ms | 24.3 | 0.9 |
| 4 | 5 | 197; 51 | shed | 27.3 | 6.5 |
| 5 | 3 | 199; 53 | shed | 27.4 | 2.5 |
| 6 | 5 | 225; 54 | shed | 27.8 | 7.5 |

We had expected the three loops to be the limit, since they were over 80% busy while five cores idled. But more loops cost more for each check, and shed sooner. Whatever their number, the processes got about 27 cores.
We think that the rest is lost because all five nodes wake for the same entry at once.

- The front loops were under 30% busy in the passes, and the writers 50 to 60%. The client took 37 µs and the collectors 7.
- Admission did not shed too soon: the p99 at the node was over 130 ms. But a refusal is not free. The client went from 2.2 cores to over 3, and the compilers' time doubled.
- Costs rise as the graph grows. We did not find why the checks' rose by a sixth within 10 million transfers. The writers' rise is probably from the restarts, after which a node has [no filter of ids](plain-files.md#refilling-the-filter-of-ids-lost).

So 80,000 needs about 270 µs from the nodes at the end of ten minutes, and they took 350 at the start.

## Each change by itself

Separate runs differ by more than most changes gain. So a working copy had switches, which took turns every 2 s within one run, at 38,000 a second and scale 0.004. Cells are the µs of the threads that a transfer passes, in five runs.
A sixth run, and five of six earlier ones, were lost to a host that took up to a third of the cores.

| Switch | µs | Saves | p50; p99 ms |
| --- | --- | ---: | --- |
| None | 282, 320, 303, 300, 295 | | 21; 42 |
| Entries 6 ms apart, not 3, and HTTP's turns of 4 ms, not 2 | 259, 301, 276, 279, 274 | 7.4% | 27; 48 |
| No head starts | 269, 307, 285, 286, 285 | 4.5% | 26; 48 |
| Each node keeps to 8 of the 32 cores | 270, 306, 287, 292, 283 | 4.1% | 21; 42 |
| The strong search counts a busy account's activity less often, and walks short lists | 278, 316, 304, 292, 298 | 0.8%, which is within the noise | 21; 42 |

Of the second row's 22 µs, HTTP had 5, the log 11, the writers 3 and the front loops 3. Head starts were 8% of the checks' time. We think that is because a check is then touched three times, each time with cold caches.

All four were kept. Fewer entries and no head starts are a *rush* (`node/Rush`), which begins at 1,000 transfers a second for each core. Only a cluster that runs on one machine has one, since between machines a round is dearer, and we measured none there.
HTTP's longer turns begin at 5,000 requests a second on one event loop, where a full-size node has about 1,800. Nodes keep to their cores from six each on.

One more change is for full size. Adding up the sizes of the facts' files took 0.67% of a node's profile there, four times a second, on the loop that feeds the log. It now happens every 3 s. We did not profile that again.

## Together

The first table's method again, with and without the changes in turns, and 66,000 as the higher rate. Each run with them had 2.7 million more transfers than the one before it.

| | Without | With |
| --- | --- | --- |
| The nodes' cores at 45,000 | 16.5, 17.6, 18.5 | 14.5, 16.3, 17.4 |
| p50 ms | 23, 23, 23 | 35, 38, 39 |
| p99 ms | 45, 46, 49 | 59, 64, 67 |
| Timeouts | 0.001% | 0.001 to 0.002% |
| At 66,000 | Passed; fell behind near 62,000; near 58,000 | Fell behind after 5 s; near 62,000; after 6 s |

That is 6 to 12% fewer cores, or 8 to 15% at an equal size of the graph, for about 14 ms. **These runs do not show a higher peak:** the one pass was without the changes, on the smallest graph. No answer was wrong.

## One long run, which missed

`5f4dfbd7` got 55,000 a second at scale 0.05 from seed 52709, straight after loading and a ramp of 45 s. The host was busier: the cores waited 666 s for it, and loading took 238 s with the start, where 170 is usual.
So our time limit ended the run in its ninth minute, before any answer was checked. Our summary also read the wrong columns, and kept only each second's median.

That reached 1.3 s in the ramp. Its mean in each minute was then 65, 89, 105, 103, 99, 97, 107 and 87 ms, and 44 in the last half minute. None of the runs above passed with a median over 50, so we count this one as a miss.

## What did not pay

Each was tried once, and only the first in a run at saturation.

| Idea | Outcome |
| --- | --- |
| The whole heap from the start, in runs 4 and 6 above | The collectors took 3 µs for 6, and the nodes shed all the same |
| That, with regions of 32 MiB | Checks 163 µs for 163 |
| More inlining, and profiles of argument types | 176, and more compiling |
| Wide object headers, and Netty's pooled allocator | 164, and HTTP 35 for 33 |
| Non-temporal prefetches for allocation, with Netty's recycler and Vert.x's timings off | 155, and HTTP 30. But all other threads were 3% cheaper in that run too. It deserves a fair trial |
| The parallel collector for the client, or half of its threads | 1.34 and 1.25 cores for 1.26 |
| Offers to the leader half as often; filling one check loop before the next; no asking ahead; time slices of 4 ms for checks | No gain beyond that run's noise of 10 µs |

We built no answering in place, because a loop already answers its own node's questions with no codec or hand-off. Cached lists on five nodes were not tried.

## What is left

The profile is flat. Of the check loops, listing edges takes a quarter, the ring search's own steps a fifth, the strong search at the shards a tenth, and reading transfers and reference data about 6% each.
In most runs that shed, the cluster first decided a fifth less than just before, for two or three seconds. Whatever causes that dip turns a short queue into refusals, and we did not trace it.

## The final code

**It sustained 50,000 a second. For single requests it is no quicker than `842b30a7`, and takes about as many cores.** No tuning had used these seeds, and no run was repeated or left out.
Each turn made a new cluster without TLS, with the build's own client and default rules. No checked answer was wrong, and every plant came out right, also in the misses. Only the ten minutes searched approvals again.
*Waited* is how long the cores waited for the host in the whole turn, summed.

```sh
export RINGWATCH_JAVA_OPTS='-XX:+UseTransparentHugePages -XX:MaxGCPauseMillis=20 -XX:CICompilerCount=4'
data="--dir hub --seed $SEED --scale $SCALE"
./ringwatch up --dir hub && ./ringwatch generate $data
```

### Ten minutes

`13c31973` loaded scale 0.05 from seed 81647 in 141 s. Then `bench $data --banks --rate 50000 --warm-up 45 --seconds 600 --approvals 10 --costs` ran once, and passed. The host was quiet: the cores waited 11 s.

The p50 was 35.4 ms, the p99 68.2, the p99.9 131 and the slowest 1,221. Of 30 million, 23,073 timed out, or 0.077 percent. Nothing was refused, and the slowest alert took 1,465 ms. The nodes took 15.97 cores and the client 1.69.
It checked 119,448 plants, the evidence of 3,500 alerts and 10 approvals, 9 of them exhaustively. Of the innocent transfers, 0.018 percent were held, and 0.086 held or sent to review.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| The mean second's p50 ms | 34 | 35 | 34 | 34 | 35 | 35 | 36 | 38 | 37 | 37 |
| The mean second's p99 | 64 | 65 | 62 | 60 | 62 | 64 | 66 | 97 | 71 | 69 |
| The worst second's p99 | 84 | 95 | 86 | 70 | 72 | 76 | 92 | **928** | 116 | 89 |
| Timeouts | 28 | 47 | 43 | 39 | 48 | 49 | 70 | **22,532** | 137 | 78 |

The eighth minute used three quarters of the timeouts that the run may have, so a second one like it would have made a miss. It looks like one stall of about a second. We kept neither the nodes' logs nor the single seconds, and do not know its cause.

### Against `842b30a7`

Seed 68213, scale 0.003. Each cluster got these three runs, in this order.

```sh
./ringwatch bench $data --approvals 0 --costs --banks --rate 45000 --warm-up 38 --seconds 15
./ringwatch bench $data --approvals 0 --costs --lines 100 --rate 30000 --warm-up 8 --seconds 10
./ringwatch bench $data --approvals 0 --costs --banks --rate 60000 --warm-up 16 --seconds 12
```

Cells give the p50 and p99 in ms, and the cores of the nodes and the client. A run passed with 0.000 percent timeouts, unless it is marked.

| Build | Waited, s | Load, s | 45,000 a second | 30,000 as NDJSON | 60,000 |
| --- | ---: | ---: | --- | --- | --- |
| `842b30a7` | 20.8 | 19 | 26.2, 63.5; 15.14 + 2.14 | 50.1, 103.6; 10.13 + 1.01 | **gave up:** 3,918, 14,590; 15.94 + 7.98; 2.4% timeouts, 993,730 refusals |
| `e5b5547d` | 2.5 | 12 | 33.0, 59.3; 13.68 + 1.54 | 38.3, 58.8; 8.95 + 0.65 | 37.8, 74.1; 17.27 + 2.08 |
| `842b30a7` | 2.1 | 15 | 24.9, 52.1; 13.72 + 1.99 | 48.1, 68.6; 9.83 + 0.75 | 29.2, 63.3; 18.87 + 2.73 |
| `e5b5547d` | 1.5 | 11 | 32.6, 57.4; 13.05 + 1.50 | 38.2, 60.4; 8.90 + 0.65 | 40.2, 88.2; 18.09 + 2.20; 0.015% timeouts |
| `842b30a7` | 1.5 | 14 | 24.6, 51.6; 13.19 + 1.96 | 46.9, 68.1; 8.76 + 0.62 | 29.3, 64.2; 18.80 + 2.73 |
| `e5b5547d` | 2.9 | 12 | 32.3, 56.5; 13.18 + 1.49 | 38.7, 61.2; 8.66 + 0.70 | 41.5, 82.3; 19.08 + 2.30; 0.001% timeouts |

- Single requests take 7 to 12 ms longer at the median. The ranges of the nodes' cores overlap at every rate, so we claim no gain there.
- NDJSON is 8 to 12 ms quicker, and loading takes a fifth less time.
- The one miss had the busiest host, and the old build passed 60,000 on a quiet one. So it does not show a higher peak.

Before the rush, `81ae938e` and `842b30a7` each ran `bench/one-machine 33871 0.003 --banks --rate 45000 --warm-up 25 --seconds 15 --approvals 0 --costs` three times, in turns:

| Build | p50 ms | p99 ms | The nodes' cores |
| --- | --- | --- | --- |
| `81ae938e` | 24, 24, 24 | 51, 50, 52 | 17.7, 17.2, 17.8 |
| `842b30a7` | 32, 28, 27 | 94, 60, 56 | 16.0, 16.3, 15.7 |

So we have since won back that tenth of the processor time, and paid for it in latency. The same old build took 16.0 cores then and 13.7 now, with another warm-up and seed on another virtual machine. Only figures that were taken in turns compare.

### Against `396b2e0`

Seed 74519, scale 0.001, and `bench $data --approvals 0 --rate 20000 --warm-up 40 --seconds 15`. The first version has neither `--banks` nor `--costs`, so both used the admin's token, and we read the nodes' cores from `/proc` for 10 s.

| Build | Waited, s | Load, s | p50 ms | p99 ms | Timeouts | Refusals | The nodes' cores | Held | Result |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| `396b2e0` | 46.3 | 20 | 3,500 | 10,641 | 0.31% | 283,254 | 17.8 | 15.3% | **gave up** |
| `13c31973` | 2.6 | 7 | 19.0 | 38.8 | 0 | 0 | 8.1 | 0.17% | pass |
| `396b2e0` | 5.1 | 13 | 31.4 | 56.4 | 0 | 0 | 19.7 | 16.1% | pass |
| `13c31973` | 0.7 | 7 | 19.0 | 39.2 | 0 | 0 | 8.4 | 0.17% | pass |
| `396b2e0` | 41.6 | 15 | 1,096 | 13,132 | 2.2% | 655,761 | 19.3 | 15.4% | **miss** |
| `13c31973` | 1.0 | 8 | 19.3 | 39.3 | 0 | 0 | 8.4 | 0.17% | pass |

The host favoured the new build. The second pair is the fairest: 8.4 cores against 19.7, and a p50 of 19 ms against 31.
