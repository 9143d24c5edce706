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
