# The rebuilt path at full size: rounds are what is left

## The problem

After the rebuild we wanted to know what still keeps 30,000 a second from passing at scale 1, on 32 + 5 small virtual machines. The data
(seed 8101) was loaded by 0.1.0 with only the placement in groups of three added, in 46 minutes, and the new builds opened it. That first start
took 2.5 minutes to look for old spellings, on one thread at the time, and under 5 more to build the mule filter. Later starts of all took under a minute.

The hosts were busy throughout. The usual machine lost 0.15 of a core to steal, and in every run a few lost 0.5 to 1.8. Which ones changed by the
minute, and the same settings timed out 0.15 percent in one turn and 1.1 percent ninety seconds later.

## What we saw

| Commit | Rate | Checks so far | p50; p99 ms | Timeouts | |
| --- | ---: | ---: | --- | ---: | --- |
| `8a0820c` | 15,000 | none | 76; 173 | 1.6% | |
| `8a0820c` | 30,000 | 0.5 million | collapsed | 4.3% | 28,000 decided |
| `8a0820c` | 20,000 | 1.4 million | 85; 164 | 0.9% | |
| `9fce343` and later, with the settings below in turns | 20,000 | 3 million | 72; 140 | 0.34% | |
| The same | 26,000 | 6 million | 67; 140 | 0.32% | 0.17 of it in one move of the lead |
| The same | 30,000 | 10 million | 77; 146 | 0.39% | no refusal |

The new count by cause settled what we had only guessed: **nine timeouts in ten are checks with many rounds.** A search's own work, queues,
one slow peer and the log share the rest. A trip through the log takes 15 ms, where the skeleton's takes 11 to 12. Two of them leave a check 98 ms,
and we reckon a wide round at 12 to 15, since it waits for the slowest of up to 14 groups. So a check of seven rounds is lost at any rate, and lowering
the rate hardly helps. With a ring window of 48 hours, 45,000 a second passed.

We had expected the processor to be the limit. The graph machines were 60 percent busy. But their threads waited for a core about as long
as they ran, and a node sent 4,700 to 5,800 packets a second, hardly moved by the rate, beside the skeleton's 4,400.

## Settings, in turns

An experimental build read its settings from a timetable, so that all nodes changed them together every 5 s under one steady load. Each cell is the share of
timeouts over three to five turns, without each turn's first second. **The noise between turns is as large as most differences.**

| One change, at 20,000 a second | Timeouts | Turns |
| --- | ---: | --- |
| None | 0.34% | 0.41, 0.43, 0.19 |
| Questions of checks over 15 ms old wait for no tick (*urgent*) | 0.32% | 0.33, 0.49, 0.15 |
| Urgent, and a tick of 5 ms for 3 | 0.20% | 0.24, 0.15, 0.20 |
| A tick of 1.5 ms | 0.29% | 0.37, 0.13, 0.36 |
| Six entries under way for three | 0.23% | 0.20, 0.21, 0.29 |
| That, an entry every 2 ms and an uplink gap of 1 | 0.57% | 0.13, 1.33, 0.26 |
| Both sides of a search move from an earlier plan | 0.31% | 0.18, 0.44, 0.30 |
| Each plan gets the next one's budget | 0.58% | 0.18, 0.78, 0.78 |
| Hedge after 1.2 round trips for 2 | 0.26% | 0.26, 0.22, 0.29 |
| Leave the home copy only when it is 60% and 8 ms slower, for 30% and 3 | 0.41% | 0.74, 0.52, 0.37, 0.20 |
| Spread answers over both check loops | 0.30% | 0.41, 0.28, 0.22 |

| Together, at 30,000 a second | Timeouts | Turns |
| --- | ---: | --- |
| None | 0.53% | 0.15, 0.20, 0.40, 1.12, 0.78 |
| A: six entries, urgent, a tick of 5 ms | 0.37% | 0.20, 0.17, 0.23, 0.62, 0.63 |
| A, and leave home at 10% and 1.5 ms | 0.47% | 0.12, 0.24, 0.45, 0.79, 0.73 |
| That, the earlier hedge, and meeting from the third plan | 0.27% | 0.08, 0.16, 0.33, 0.38, 0.39 |

We kept A and the earlier meeting. The last row was the best, but with it three of the simulator's stories of overload and stalls failed: two refused
a load that could be carried, and one shared a hair unfairly. We did not find out why, so the earlier hedge and the quicker steering are not in.

## Faults at 30,000 a second

With the last row's settings, while 0.8 percent timed out with no fault. The cluster could then decide about 33,000 a second, so it had little to spare.

| Fault | Timeouts | Refusals |
| --- | ---: | --- |
| A graph node frozen for 5 s, or given a third of its processor | none that stood out | none |
| The leader frozen for 5 s | 13,800 in 2 s | none |
| The leader given a third of its processor | 42,000 in 5 s | none |
| All three copies of a group frozen for 2 s | 105,000 in 4 s | for 12 s |
| Then a graph node, a follower and the leader killed | 4,000; none; 10,000 | they never ended |

Refusals feed themselves near the capacity. Once admission rations, it holds the queues short, and so decides barely more than is offered, while the
refused come back a second later.

## What to try next

- **Give long searches a head start.** A transfer waits 32 ms between its arrival and its notice. A search of the announced graph could use that time to learn
  the legs that the real check will need. It would be dear if done for all, so it needs a cheap sign of which transfers will be hard.
- **Spare the last round.** A ring's legs are read once more to confirm their names. Those reads are also 9 percent of a graph node's time, on the check loops and
  partly from disk.
- **Fewer groups to wait for.** Larger machines, or a second copy asked at once for the few checks that are old.
- **Fewer wake-ups.** The front loop and the check loops alone wake 3,200 times a second on each node.

## The picture of those faults

![Latency through the faults](img/rebuilt-path-faults.svg)

## Beside the skeleton

The skeleton ran four times on the same machines. At 20,000 a second it had a median of 44 ms, a p99 of 109 and 0.19 percent late checks, on 1.36 busy cores. Three times at 30,000 its median was 44 to 52 ms on
1.3 to 1.4 cores, but it counted 15 to 21 percent as late. Each of those was the first run after our nodes had stopped, and we did not find out why. So we have its p99 only at the lower rate. At scale 0.1 and 30,000 a second our
median at the node was 1.15 times its median of that hour, and our busy cores 1.6 times.
