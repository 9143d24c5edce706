# After a stall or a flood

[Full size](sixty-thousand.md#the-fifth-question) missed two targets, and both misses came after their cause had ended. The nodes' `Shedding` lines showed why.

## Where a stall's seconds went

Three nodes with all copies of their shards froze for 2 s, at 30,000 a second. Times count from the thaw.

| Seconds | What happened |
| --- | --- |
| -0.7 to 0.2 | All new transfers were refused, as they are 1.25 s into any stall. 26,000 waited, overdue. The queue was no longer young, so each node's floor had fallen to 52 |
| 0.15 to 0.35 | The nodes took transfers again, and at once began to shed. The thawed ones were ready by 0.3, so their catching up cost little |
| To 1.2 | The limit crept to 100. The cluster decided 45,000 a second, half of what it can |
| To 2.2 | The overdue went first, as they do while shedding, so new transfers and resends were refused in their place |
| To 3.4 | Shedding went on over the resends of those |
| To 6 | A transfer that was refused twice waited up to 3 s more |

Two rules could each begin that shedding. The stall counted towards the queue's age, so its first growth afterwards made it stand. And 50 refusals in a period at one node passed for the crowd after an outage, though at that rate they are the plain load.

`bench` made it look worse. It counted a refusal when its call ended, seconds later. The alert of 5.9 s had probably spent most of that as a refused transfer, which owes none.
We first counted such an alert from its transfer's answer. That was too lenient: after a stall the answer comes up to 4.5 s after the saving, and one refused line excused its whole request.
It now counts from the first attempt that may have saved the line. Alerts' delays that were measured in between, in runs with refusals, may be too low.

## What each step gained

In the simulator all writers stall for 2 s. Each cell has the seconds after the stall until the last refusal, and until the last answer that was late or to a resend. They are ranges over one to three seeds from 100, and each row has the steps above it.
Patient banks resend after 1 to 1.5 s, and hasty ones after 10 ms and more, seven times.

| Step | Half the capacity, patient | Half, hasty | 70%, hasty |
| --- | --- | --- | --- |
| None | 1.8 to 2.0; 3.3 | 1.2 to 1.4; 1.6 to 1.8 | 2.0 to 2.2; 2.4 to 2.6 |
| The queue's age counts from when the node opens, and the floor stays high | 0 to 0.2; 2.4 to 2.5 | The same as above | The same |
| A stall that the queue sat out gathers no crowd | Not run | 0 to 0.2; 2.1 to 2.7 | 0 to 0.2; **4.0 to 5.7** |
| A queue that drains too slowly is shed | 0 to 0.2; 2.4 to 2.5 | The same, but one run of six shed until 1.7 | 2.5 to 2.6; 2.7 to 3.0 |
| The node stays closed for 0.3 s more, in which most new transfers had timed out | 0.3 to 0.5; 2.0 to 2.4 | 0.3; 2.1 | 2.6 to 2.7; 3.0 |

**It costs something.** At 70 percent, shedding begins half a second later, and so ends that much later. Hasty banks at half the capacity get a sixth more timeouts, for two fifths fewer refusals.

### Busy hosts did better by the old rule

At 65 percent on hosts that pause, the late shedding refuses a lump, whose resends come in waves with idle time between them. `SurgeTest.busyHosts…` asks that more is decided in time than before the stall. With slow writers, on seeds 56 to 59:

| Option | Seeds that pass that |
| --- | ---: |
| All steps above | 2 of 4 |
| And a stall's resends never count as a flood | 0 |
| And the overdue get the whole limit while the node is closed | 2 |
| That, and later only half of it | 3 |
| That, with 0.55 s in place of 0.3 | 4. But at full size refusals would last 0.9 s of the one allowed |

We found no way to tell half the capacity from two thirds at the moment of opening: full size then decides 9,000 a second, and looks worst of all. So a cluster that already timed out over 0.5 percent keeps the old rule.
That passes on all four, with a margin of 7 percent or more on the three whose figures we kept. We chose this sign with that story in view, and have not seen it on real hosts.

## Why a flood's resends timed out

Our client [paces its resends](../docs/java-client.md), so once the new transfers ended it offered only what was answered. That is under 1.25 times what was let in, and so no flood.
The nodes turned to their rules for a load that nearly fits, which bear 5 percent of timeouts so as not to refuse it for good.

| One node's log | In the flood | In its resends |
| --- | --- | --- |
| Limit | 130 to 200 | 190 to 300 |
| Target, ms | Falling to 39 | 63 |
| Mean latency, ms | About 56 | About 66 |
| Timeouts at the clients | 0.5% | 2 to 3% |

So a twentieth more was decided, for five times the timeouts. Now the flood's rules last for up to twice its time (`Aftermath`), while the cluster decides a quarter more than was usual before it.

| Not chosen | Why |
| --- | --- |
| The flood's rules whenever load is shed | They may cut to 80 percent of the proven rate. [That never ended](shedding-that-ends.md) on busy hosts |
| The flood's rules until shedding ends | The same, after any flood |

The simulator's banks do not pace their resends, so only a unit test holds this rule.

## On 38 machines

A quarter of the data was loaded, and the hosts stole 0.44 of a core. 60,000 a second passed with 0.09 percent timeouts. Each run was made once.

**The stall met its target.** Refusals ended within 1 s, all was normal in 3 s, and the slowest alert took 4.2 s. It cost 44,800 timeouts and 33,800 refusals, against 38,000 and 61,000 at full size before.

**The flood missed by more than before.** Offered 180,000 a second, the cluster decided 49,000, of which 40,000 were in time, and timed out 1.5 percent. The resends afterwards timed out about 1.1. The loss came in the flood itself, from three older faults:

| Fault | Evidence | Cure |
| --- | --- | --- |
| A 429 had no `Ringwatch-Weight`, which clients read as a whole share | A node that asked for a fortieth was sent 4,800 a second, and healthy ones 7,000 | A refusal states the weight too |
| A flood fills a starved node's limit | Six nodes made 10 percent of the decisions, and 57 percent of the timeouts | `OwnTimeouts` |
| Timeouts cut the cluster to 80 percent of the proven rate, which is under the target's 85 | It stood at 51,000 of 64,000, with limits of 50 | 95 percent |

These three cures have passed only the simulator's stories and unit tests, so we cannot say what each gains. The other 27 nodes timed out 0.9 percent, so the target stays narrow on such hosts.
[At full size on busier ones](the-targets-at-full-size.md#faults), both the stall and the flood missed.
