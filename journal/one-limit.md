# A smaller admission, tried and not yet taken

The code still works as [one queue](one-queue.md) and its successors describe. This entry records a replacement that was built, a library's limiter beside it, and why neither is in force.

| Commit | Holds |
| --- | --- |
| `ingest: steer one limit from the log's measured time` | The trial, with its manual and tests |
| `ingest: try a library's gradient limiter as the baseline` | The baseline |
| `ingest: go back to the earlier admission` | Removes both |

## The problem

Admission has 2,259 lines and 113 named numbers in 18 files, and fails on some seeds that it was not tuned on. It also sheds loads that the cluster has just carried.
On one machine, one bad second at about 70 percent of the capacity began the shedding. The refusals and resends then cost as much as the work, and it decided 25,000 a second where it had carried 38,000. A limit fixed at 40,000 in flight did worse, so no fixed bound is the cause.

## The trial

It has 1,707 lines before formatting, and 78 named numbers, in 14 files. We had hoped for half, for the fifth time. Its reports have the same bytes, so old nodes could run beside it. That was not run.

| Question | Before | The trial |
| --- | --- | --- |
| What is the latency with no queue? | Learnt, by five rules | Not learnt. Three times the measured time of saving, and each level is a part of the way from there to 130 ms |
| What keeps cuts from being futile? | A proven rate, trust in it, an aftermath and an excess | No cut while under 1 percent are slow. A floor for the best rate, or while shedding for the usual one |
| What is a stall's queue? | Signs of a stall, kept by the overload | As many transfers as would have been decided meanwhile |
| When does a dip of the speed refuse? | After 0.4 s, or up to 1.25 s more for a stall | After 2 s |
| Large requests | A second limit | The same limit, with a lower target |

## In the simulator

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

## On real nodes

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

### Alerts that seem 20 to 30 s late

Two floods had an alert after 22 and 28 s, as [full size](the-targets-at-full-size.md#faults) had. In the first we printed the late ones. The worst were due 5 to 7 s into the run, and had its very last positions, so they were saved only at its end.
`bench` counted them from their first tenth of a second, since an early attempt may have saved them. We infer that the client had left a silent node, and that later attempts were refused. A transfer cannot have been saved before one with a lower position was sent, which would give `bench` a sound bound. That was not built.

## What each part gains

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

## What failed

| Tried | What happened |
| --- | --- |
| Tightening by slow answers alone | On noisy hosts 3 to 10 percent are slow at any load. The rate fell from 1,700 a second to 1,000 with none late |
| No tightening under 90 percent of the best rate in time | On real nodes lateness itself keeps the rate under that. 4.6 percent timed out |
| The benefit of the doubt for every bank under half the largest | Resends made a few of forty equal banks look large. The rest passed the limit, and all were late |
| Letting a stall's queue go first as soon as shedding begins | The lump that it displaced came back as a wave, which timed out |
| Counting answers as slow from their arrival | The wait for room counted, so a small limit kept itself small |
| Cutting a flood's requests to the limit before shedding begins | The calm bank's timeouts in the flood's second half second fell only from 7, 19 and 14 to 2, 17 and 9 |

Each part that went had to come back in a smaller form, for some story. The old design's rate of under 1 percent is a high bar, and telling it from 3 percent takes some hours of a core.

## What is left

Run the trial's stories to their end and its hundred seeds on an idle machine. Then try a dip of a second or two near the capacity on many cores, which is where it should gain.
It has nothing in place of `OwnTimeouts`, so a flood beside starved nodes needs a run too. A flood of full requests at a small cluster still times out a calm bank after its first half second.
