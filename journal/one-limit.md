# One limit: the best rate times a target latency

Each node has room in flight for its part of what the cluster decides, at its best rate, in a target time. The nodes shed only once the cluster has been full for a while.
This replaced the admission of [one queue](one-queue.md) and its successors. It grew out of [a first trial](#the-first-trial), which also has a library's limiter as the baseline.

## The problem

The earlier design cut its limit whenever answers were slow. At full size one burst of 3 s left its target below the latency of an unloaded cluster, and it then decided 44,000 of 60,000 a second, with a core idle on each machine, until the run was stopped.
It also missed its stories' limits so often that any change to the pipeline could fail one.

## The design

| Question | Answer |
| --- | --- |
| How many may be in flight? | The best lasting rate times the target. By Little's law the latency is then the target if the cluster is full, and else the rate grows. A stall or a dip cuts nothing |
| What about a burst, or a first load? | Slow start at each node, which is off while the cluster is full |
| What is the target? | A third of the way from the log's measured time to 130 ms, and over the usual latency. It falls while answers are late, but by no more than half unless most are |
| And where trips are long, or hosts pause? | There a smaller limit is a lower rate. Outside a flood, 3 percent may be late, and an underused limit grows |
| When does shedding begin? | When some are overdue and the cluster has been full for 0.3 s, or for 40 requests. Until that is known, they wait. A stall excuses its own queue and those that it displaces |
| How fast are timeouts released? | At a rate that doubles as fast as the writer is idle, and hardly at all while transfers wait |

It has about 2,000 lines and 95 named numbers in 14 files, against 2,259 and 113 in 18. So it is not the small design that we wanted. Its reports have the same bytes as 0.3.0's, but no overload was run beside such nodes.

## How it was tuned

A run of a story takes about 5 s of a core. So the stories also ran against a throwaway model of the cluster's queues, with the real admission in it, at 0.15 s a run. Each assertion's margin was recorded.
The model found most faults of the control. It was too kind about a writer that is the bottleneck: a form that failed 1 of 1,700 of its runs failed 8 of 293 in the simulator.

| Design | In the model | In the simulator, on new seeds |
| --- | --- | --- |
| The earlier one | Not run | 34 of 592 runs fail, on 50 seeds of the twelve thinnest stories |
| The first trial | 125 of 2,640 fail | 9 of 503, on 4 seeds of nearly all stories |
| This one | 1 of 1,700 midway, and 2 of 516 later | 4 of 184, on 16 seeds of those twelve. The earlier one has 8 of 168 on the first 14 |

The hundred seeds that we wanted were not reached. Three of the four misses were in the first second of a flood. After the last row below, that story passed on 16 of 16 seeds, those three among them.
The fourth was one late refusal on noisy hosts. In the model, a load a fifth above the capacity still misses on 2 to 5 percent of seeds, mostly by one or two requests.

## What each part gains

Each row compares the forms just before and after a change, in the model unless it says otherwise. Most changes came with others, so these are not clean ablations.

| Change | Story | Before | After |
| --- | --- | --- | --- |
| No cut after a stall, and its excuse passes on | A stall of the front loops, with slow writers | 23 of 30 fail | 0 of 12 |
| Releases are paced by their rate | Normal after a stall at 85 percent | 2 of 12 | 0 of 20 |
| A request may pass the limit rather than be overdue, while the cluster has no queue. This one alone | A fifth above the capacity | 5 of 100 | 2 of 100 |
| What does not fit a share leaves some room. Alone | Refusals of a slight excess, of their limit | About 1.0 | 0.85 |
| A large request's line has its time from the end of its look-up | Look-ups on a slow network, in the simulator | 4 of 4 time out | 0 of 6 |
| A sender over its quota loses what waits, too | A flood of hard searches, in the simulator | 2 of 4 | 0 of 8 |
| A slow first answer cuts the first limit at once | The first second of a flood, in the simulator | 9 of 12 | 0 of 12 |
| A sender that has just begun does not pass the limit. Alone | The same | 3 of 10 | 0 of 16 |

## What failed

| Tried | What happened |
| --- | --- |
| Room for a pause on every cluster | Quick clusters ran at a mean of 70 ms as they filled, and their slowest answers timed out |
| A target with no floor | The late answers of a flood's first moment cut it to a third, and the cluster then idled |
| A lower target in every flood | On a slow network it was no more than the unloaded latency, and the rate stayed at 60 percent |
| Ending shedding once answers are quick | It ended by chance in a slight excess, and each new start timed some out |
| Taking any bank that wants half of the total for a flood | Resends made one of forty equal banks look so, and all others passed the limit. It must now send a third of all |
| A full request of late checks beyond the limit, for anybody | A flood of costly checks doubled what it had in flight |
| Tightening at 0.3 percent late, where trips are long | On 39 busy machines it decided 50,500 a second of 50,000 new ones, and still refused 15,000 a second after 100 s. The design's fourth row answers that |

## On real nodes

`bench/surge 6113 0.001 10000 42000` ran with five nodes on 12 of an idle machine's 32 cores, the two builds in turns. They are `d9c5ab8f` and `ff08a65f`, so other changes lie between them too.

| At 10,000 a second | Earlier | This |
| --- | --- | --- |
| A quarter of the cores for 2 s: refusals | 17,035; 18,461; 21,417 | 0; 0; 2,730 |
| Its timeouts | 21,074; 20,664; 18,352 | 22,979; 20,998; 18,328 |
| All writers held for 2 s: seconds with refusals | 12; 9; 8 | 9; 11; 2 |
| Its refusals | 67,682; 54,264; 43,090 | 57,111; 62,105; 10,557 |
| Its timeouts | 14,507; 13,110; 12,633 | 13,648; 13,578; 20,857 |
| Slowest alert, s | 3.9; 4.5; 3.9 | 4.2; 4.0; 4.5 |

So a dip hardly starts shedding any more. **A stall still does, and refusals do not end in a second.** In the seconds after it, these nodes decided only 1,600 to 7,000 a second in time, at under half of what they carry. We suppose that they were compiling again, and did not profile it.

A flood of 42,000 a second for 8 s ran only on the new build. From its third second on, 24,788, 25,706 and 18,726 a second were decided in time, with 0.2 to 0.3 percent timeouts, and no alert took over 0.6 s.
That is under twice the capacity, which was not measured apart. **But 11 to 16 percent of all its transfers timed out**, either in its first two seconds or among the resends after it. We did not find out which.

## What is left

Those timeouts and the slow seconds after a stall [have since been traced](what-follows-an-overload.md). Run the hundred seeds, a flood of three times the capacity, and one beside starved nodes, since nothing has taken the place of `OwnTimeouts`.

## The first trial

It was built, compared too briefly, and removed again. "Old" and "before" below mean the earlier design.

| Commit | Holds |
| --- | --- |
| `ingest: steer one limit from the log's measured time` | The trial, with its manual and tests |
| `ingest: try a library's gradient limiter as the baseline` | The baseline |
| `ingest: go back to the earlier admission` | Removes both |

### The problem

Admission has 2,259 lines and 113 named numbers in 18 files, and fails on some seeds that it was not tuned on. It also sheds loads that the cluster has just carried.
On one machine, one bad second at about 70 percent of the capacity began the shedding. The refusals and resends then cost as much as the work, and it decided 25,000 a second where it had carried 38,000. A limit fixed at 40,000 in flight did worse, so no fixed bound is the cause.

### The trial

It has 1,707 lines before formatting, and 78 named numbers, in 14 files. We had hoped for half, for the fifth time. Its reports have the same bytes, so old nodes could run beside it. That was not run.

| Question | Before | The trial |
| --- | --- | --- |
| What is the latency with no queue? | Learnt, by five rules | Not learnt. Three times the measured time of saving, and each level is a part of the way from there to 130 ms |
| What keeps cuts from being futile? | A proven rate, trust in it, an aftermath and an excess | No cut while under 1 percent are slow. A floor for the best rate, or while shedding for the usual one |
| What is a stall's queue? | Signs of a stall, kept by the overload | As many transfers as would have been decided meanwhile |
| When does a dip of the speed refuse? | After 0.4 s, or up to 1.25 s more for a stall | After 2 s |
| Large requests | A second limit | The same limit, with a lower target |

### In the simulator

Eight stories of `OverloadTest`, `OverloadAtItsEdgesTest`, `SurgeTest` and `NoNeedlessRefusalTest` ran unchanged at `802408d5`, with 1,000,003 times 1,001 and up added to each seed. Each seed ran one case of each story, in rotation.
A run takes 5 to 8 s of a core, and the machine was overloaded, so only the old design got its hundred seeds.

| Design | Seeds | Runs that failed | Which |
| --- | ---: | ---: | --- |
| Old | 100 | 6 of 799 | Four at a fifth above the capacity, one on hosts that turn slow, and one timeout after a stall |
| Netflix's `Gradient2Limit` 0.5.4 with its default tuning, before the trial's queue | 6 | 9 of 47 | Ten times the capacity from idle on all six, with as little as 2 percent of it decided. Three at a fifth above |
| The trial, an early form | 15 | 5 of 120 | Three at a fifth above, and two by late refusals after a stall |
| The trial, mended for those | 9 | 0 of 66 | These seeds were no longer new |

Then seven more changes were needed for the stories' own seeds. The last form passed the 41 of about 175 runs that there was time for, and `MissRatesTest` never ran to its end.
On the way it passed two stories that the old design is expected to fail: a bank at 94 percent of its share is not refused, and 200 lines in one request are answered in 150 ms.

We suppose that the library fails because it takes the flood's own latency for the long-term one. We did not trace that. It has no slow start, and knows no deadline.

### On real nodes

Five nodes had six cores and `bench --banks` six others, at scale 0.0005, with the data in memory. They sustain about 4,000 a second. The rest of the machine was overloaded, and its noise is as large as any difference here.
The trial's rows are of different forms, in the order of their making.

| 12,000 a second for 8 s | In time, a second | Timeouts, with the resends afterwards |
| --- | --- | --- |
| Old | 3,569; 3,096; 3,212; 3,575 | 0.34%; 0.59%; 1.8%; 0.82% |
| The trial | 3,715; 1,139; 3,231; 3,044; 2,966 | 0.96%; 4.1%; 0.65%; 0.59%; 1.2% |
| The library | 3,221 | 3.3% |

So neither holds 85 percent with under 1 percent of timeouts in every run. In the trial's worst run the client paused, the pause passed for a stall, and its wave was excused. Later forms ask that the limit was full.

| All writers held for 2 s, at 2,000 a second | Refusals | Timeouts in 14 s | Slowest alert, s |
| --- | --- | --- | --- |
| Old | 2,236; 2,212 | 9.1%; 9.1% | 2.5; 2.4 |
| The trial | 2,221; 2,191; 2,156 | 9.2%; 9.1%; 9.1% | 2.5; 2.6; 2.5 |
| The library | 2,157 | 9.5% | 3.6 |

We read the single seconds of one run each of the old design and the trial, at 2,500 a second. Refusals ended in the first second after the stall, and the fourth had no timeout. So this size does not show the miss of full size.

#### Alerts that seem 20 to 30 s late

Two floods had an alert after 22 and 28 s, as [full size](the-targets-at-full-size.md#faults) had. In the first we printed the late ones. The worst were due 5 to 7 s into the run, and had its very last positions, so they were saved only at its end.
`bench` counted them from their first tenth of a second, since an early attempt may have saved them. We infer that the client had left a silent node, and that later attempts were refused. A transfer cannot have been saved before one with a lower position was sent, which gives `bench` a sound bound. It now uses that for transfers that were refused.

### What each part gains

Each row leaves one part out of an earlier form of the trial, on four runs of one story.

| Left out | Story | With it | Without |
| --- | --- | --- | --- |
| A stall's late checks keep out no new transfer | New transfers after a stall | Passes | All four fail, with 225 to 276 timeouts for under 105 |
| Less spare room for a bank that is ahead | Equal parts, however hard they push | Passes | All four fail |
| A deeper cut for late answers | Three times the capacity | 1,574 timeouts | 1,736, and one fails |
| No room for a pause in a surge | The same | 1,574 | 1,710, and one fails |
| Banks within their share pass the limit | A flood of full requests | 3,570 timeouts | 3,658 |
| A cap while shedding, and a bound on a new bank's passing | The same | 3,570 | 3,570. We took both out, and other seeds and stories brought them back |
| Heeding slow answers | The same | 3,570 | 3,570 |
| Room for a pause, the fifth that overdue requests leave, and no cut while few are slow | New transfers after a stall | 3,237 timeouts | 3,234 to 3,237. Other stories may need them |

### What failed

| Tried | What happened |
| --- | --- |
| Tightening by slow answers alone | On noisy hosts 3 to 10 percent are slow at any load. The rate fell from 1,700 a second to 1,000 with none late |
| No tightening under 90 percent of the best rate in time | On real nodes lateness itself keeps the rate under that. 4.6 percent timed out |
| The benefit of the doubt for every bank under half the largest | Resends made a few of forty equal banks look large. The rest passed the limit, and all were late |
| Letting a stall's queue go first as soon as shedding begins | The lump that it displaced came back as a wave, which timed out |
| Counting answers as slow from their arrival | The wait for room counted, so a small limit kept itself small |
| Cutting a flood's requests to the limit before shedding begins | The calm bank's timeouts in the flood's second half second fell only from 7, 19 and 14 to 2, 17 and 9 |

Each part that went had to come back in a smaller form, for some story. The old design's rate of under 1 percent is a high bar, and telling it from 3 percent takes some hours of a core.
