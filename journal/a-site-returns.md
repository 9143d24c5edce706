# A site returns

## The problem

At full size and 30,000 transfers a second, a site's return after 45 s did more harm than its loss: 96,000 refusals. Nobody knew why.

We staged it with eleven nodes in network namespaces, five of them log-only, at 10,000 a second. The sites were 7 ms apart, through a delay line that also carries only so much.
At `f00ac591` the return cost 156,000 refusals and four changes of leader. A run on 33 + 5 machines then showed the same first cause.

| Cause | How we knew |
| --- | --- |
| Every returning node took all that it had missed from the three surviving members, on the live line, with 2 MiB in flight. Each seat had 8 MiB more | On the machines, the survivors' feeds went from 70 to 400 MB a second, and a trip through the log from 25 to 45 ms. Every commit needed all three |
| Members that were 40 s behind asked for the lead, and Ratis takes no entry while it waits 300 ms for a successor | Their log lines. "Caught up" was noted once for each start |
| To every node, a member in its own site looked three round trips better than the leader | The lead moved again 0.7 s after the election, to the larger site |
| A node was ready once its ledger was within 1.5 s, wherever its writer was | By reading, and then in the simulator |
| After a short cut, a site's stale complaints moved the lead to it | One of the first three seeds of the test of flapping |
| Admission kept refusing for 15 s after all that had ended | [One queue](one-queue.md) has replaced it |

## Options

Only the chosen ones were built.

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| From whom? | The node's own seat or site, even while that is behind too | The members that are ahead, with a limit | At 30,000 a second, 13 nodes need 43 MB a second merely to fall no further behind. This way the survivors send two copies |
| How fast? | One span of 256 KiB in flight, and one message to a seat | A rate that the operator sets | It needs no knowledge of the line. What can stand in a queue is small, and a slow line slows it by itself |
| What if that is slower than the log? | A floor of twice the log's pace, counted in entries | A floor in bytes | Entries come at the same pace at any load |
| On which thread? | A loop and a line of its own | The feed's | Reading a segment back takes 8 MB from the disk |
| How fast may a rebuild be? | Faster while checks stay owed no longer than usual, and half as fast otherwise | Steering by timeouts | They come too late, and while a site is empty the others may time out anyway, which only the rebuild's end cures |

## Results

Each column is one run, with 7 ms between sites and the leader's site cut off for 45 s. Cells give timeouts, then refusals.

| | Eleven nodes, before | After, with the old admission | 33 + 5 machines at scale 0.25, before | After, with the new admission too |
| --- | --- | --- | --- | --- |
| Transfers a second | 10,000 | 10,000 | 30,000 | 30,000 |
| The loss, first 4 s | 1,414; 2,307 | 1,970; 3,961 | 24,516; 0 | 5,572; 0 |
| The rest of the absence | 187; 2 | 13,450; 15,621 | 25,224; 40,369 | 15,035; 0 |
| The return: 30 s of the nodes, 19 s of the machines | 15,139; 156,147 | 529; 262 | 31,455; 53,867 | 527; 0 |
| Changes of leader at the return | 4 | 0 | 0 | 0 |
| Until the site was ready, s | 12 | 8 | 6 | 19 |

On one machine the clients still reached the nodes that were cut off, and those made the refusals of the first row. On the machines the last run ended just as the site got ready, so it does not show
the site taking traffic again. Their times to ready are those of four nodes whose logs we read.

**The absence is now the worst part, and is not sustained.** With two seats gone, every commit waits for all three that are left. On the machines, 13,000 of the 15,035 came in three seconds
in which the leader's host starved it, until the lead moved. On one machine the log stood still for 1.5 s with no election and no wait for a core. We take that for the disk, which other work shared.
Seating a fourth member within seconds might cure a slow follower, though not a slow leader. It would put the log on a graph node that already has half as much work again, and was [built later](a-fourth-seat.md).

Each change by itself, in the simulator: 14 nodes at 500 transfers a second, a cut of 10 s, and three seeds.

| | All changes | Without catching up by spans | Without the allowance for distance | With neither, nor the waits for readiness and the lead |
| --- | --- | --- | --- | --- |
| Timeouts at the return | 0, 0, 0 | 523, 570, 465 | 0, 0, 0 | 646, 427, 379 |
| Changes of leader, the loss's included | 1, 1, 1 | 7, 8, 7 | 1, 1, 1 | 6, 5, 5 |

So there the way of catching up is the whole gain. The allowance for distance saved one move in six earlier tries.
Our first simulated return did no harm under the old code either, and so tested nothing. It gave each pair of sites a line of its own, so the survivors' line stayed free. Now all that leaves a site shares one.

Three more runs on one machine are worthless, since other work had overloaded it before the fault. In one of them, in which the nodes got 2.7 of their 18 cores, the log stood still for 9 s.
We blame the starved delay line, but did not show that.

## A site that stays away

| Found by reading | Cure |
| --- | --- |
| Ratis keeps about 200 bytes of heap for each untrimmed entry, which is 180 MB an hour at any load. The heap would have filled long before the hours that `status` states | A closed and applied segment has one term, and nothing needs its offsets. Its index is replaced by one that makes its records up. That sets a private field, as two other parts of the log do |
| A newcomer had 60 s to take a seat, though it must first get a log of gigabytes | Its time grows with the log |
| Any node could be given that seat, whatever its disk | It needs four times the room that the log has grown by, and the time that `status` states counts its disk too |

A member that starts still indexes its whole log before it can drop anything. No absence of over a minute was run on real processes.

## Other faults

One run of the eleven nodes at 6,000 a second, with the new admission. Nothing was refused, no checked answer was wrong, and the slowest alert took 1.7 s.

| Fault | Timeouts | |
| --- | --- | --- |
| The leader's site is cut from one other | 433, all in the first second | The lead moved to the third site |
| The leader's site is killed | 935, likewise | |
| It starts again with empty disks | 2,800 until it was ready, after 32 s | Nearly all came while its nodes warmed up, on the others' cores. So this does not show what the rebuild cost |

Another 2,600 came with no fault at work. The machine was busy.
