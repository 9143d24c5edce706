# What slows the log at full size

## The problem

[At 75,000 a second](sixty-thousand.md#the-fifth-question) the log caused 52% of the timeouts, and each of its trips grew from 9 ms to 15. We blamed the feed, since two followers sent most of its 260 MB a second.
**That was mostly wrong.** We had every node's metrics for every 2 s, and had not looked at them by time. The same run had trips of 14 ms at 24,000 a second, and of 8.7 at 69,000.

A machine's *steal* here is the time that its cores waited for their host, over the time that they worked. We fitted the mean trip to 559 such samples, from 6,000 to 100,000 a second on 33 and 66 graph nodes. The fit explains 88% of the variance.

| Part of a trip | ms |
| --- | --- |
| Fixed | 5.6 |
| The leader's steal | 0.96 for each 10% |
| The steal of the node's feeder | 0.60 for each 10% |
| What that feeder sends | 3.2 for each 100 MB a second. This rises with the rate, and the two cannot well be told apart |

On 33 nodes the leader's steal alone explains 62%, and the feeders' bytes alone 6%. The second best follower's steal and the graph nodes' added little. No member had over 2.1 of its four cores busy, and their collectors took 5 to 35 ms at a time.

| Cores that the leader lost, at about 75,000 a second | Seconds | Trip, ms | Timeouts by the log, a second | All timeouts |
| --- | ---: | ---: | ---: | ---: |
| Under 0.15 | 28 | 12.0 | 20 | 0.12% |
| 0.15 to 0.4 | 16 | 14.9 | 46 | 0.24% |
| 0.4 to 0.8 | 10 | 13.0 | 28 | 0.32% |
| More | 20 | 17.3 | 425 | 0.87% |

That leader stayed for 24 s beside two members that lost nothing, so [the pings' rule](where-the-lead-goes.md#the-rule) was not met. At 60,000 a second as much steal cost nothing: 0.043% against 0.047.
In the flood, with about 90,000 decided a second under a sound leader, trips took 11 to 14 ms and the log caused a few percent of the timeouts. **So the log is not what keeps 33 nodes from 100,000.**

## The lead goes by steal

This rule [did harm, and is gone](the-price-of-a-move.md).

| Sign | Verdict |
| --- | --- |
| Pings, with a smaller margin | Leading slows a member's pings, so the lead might go round for ever. Not built |
| [Strain](starved-machines.md), which all nodes hear already | Too blurred. A sound leader had 0.23 to 0.46 ms, and one that lost 0.6 to 1 core 0.59 to 1.05. Where members also check, it is mostly their queues |
| **The kernel's count of steal** | Chosen. It is the same for all nodes of one machine, and zero on bare metal, so nothing changes there |

Steal does not last. Its correlation with itself is 0.85 after 2 s, 0.53 after 10 and 0.18 after 30. So we replayed rules on the five members' 1,272 recorded seconds. A replay assumes that a move changes nobody's steal.

| The leader's is twice a member's, and | Moves | The leader's mean steal | Time with over 50% |
| --- | ---: | ---: | ---: |
| As it ran | 5 | 11% | 5.7% |
| 20 points more, for 2 s | 28 | 6% | 0.9% |
| The same, but a member is also held to its last 30 s | 21 | 9% | 2.4% |
| 20 points more, for 4 s | 22 | 8% | 2.8% |
| **30 points more, for 2 s** | 22 | 7% | 1.7% |
| 40 points more, for 2 s | 22 | 8% | 2.8% |

We had expected a long memory to find the good host. There was none. A move stops the log for about 40 ms, and at 60,000 a second timed out up to some hundred transfers.
So steal moves the lead only while one transfer in 2,000 times out, and most nodes' pings must agree that the member is no worse.

We first took 20 points (`fea659fb`). On 33 + 5 machines at scale 0.25, a minute at 60,000 a second passed with no move, under a leader that lost at most 0.3 of a core. So **no run has yet shown what this gains.**
A flood then moved the lead twice in 10 s. The second leader had lost only 0.4 of a core, and that move cost about 2,000 timeouts. Hence 30.

## A smaller feed

Entries were put together from a real log of generated traffic, at scale 0.003 from seed 11, in which verdicts were a third of the bytes. Each figure is one run's. Full size repeats fewer accounts, and should gain somewhat less.

| Zstandard's level | Entries of 14 KB: share that is left | Of 44 KB, as at 100,000 a second | µs to compress those; to decompress |
| --- | ---: | ---: | --- |
| -5 | 79% | 75% | 94; 39 |
| -1 | 73% | 71% | 149; 56 |
| **2** | 67% | 66% | 180; 82 |
| 3 | 66% | 64% | 277; 88 |

By the fit, that takes about 1.1 ms off a trip at 100,000 a second, and adds 0.3. A reader spends about as much on decompressing as its tunnel saves.
A feeder compresses once for all, and only for four readers or more, so an original does not do it for its mirror. The reader asks for it, so builds with and without it run side by side.

On 33 + 5 machines at scale 0.25 and 60,000 a second, a node got 77 bytes for each transfer. Full size had sent 107. Trips took 10 ms as before, with one member that lost 2.4 cores, so no gain in time showed.

## Trimming in steps

After a site had been away for 15 minutes, 43,000 transfers timed out in four seconds, under a leader with no steal. The log stood still for about 0.4 s and the lead moved, just as its members' disks gained up to 1.7 GB.
Ratis deletes segments on the thread that writes entries, and all members trim at the same entry. At that speed the usual trim, of 50 to 90 MB every 10 s, stops the log for 10 to 20 ms.
On 66 nodes, samples with a trim had nearly four times the timeouts of the others, and at 60,000 a second a fifth more. But a trim follows a checkpoint, which may be the cause.

A member now deletes two segments at a time, 50 ms apart. We have not measured what that gains.

## Not built

| Idea | Why not |
| --- | --- |
| Spread the readers evenly, across sites where those are near | With seats of 2, 2 and 1, two feeders have 11 readers and two have 5 or 6. In the replay, eight each made a trip between 0.3 ms quicker and 0.1 slower than it ran |
| Readers leave a feeder by its steal, each at its own toll | 0.1 to 0.5 ms at the best tolls. Readers already race their feeder against another member, which gains up to 0.8, and those who leave load the others |
| A starved member gives its seat to a graph node of its site | In a later run with 7 ms between sites, one site's only member lost two cores for minutes. Its readers had mostly left it. The sound ones' trips took 26 ms against 23 in the other site without the leader, and the log timed out about as many of theirs. Each move would copy the log |
| Graph nodes pass the live feed on | Another hop, through the machines that are busiest |
| Each node gets only its shards' evidence | Under a third of the bytes, and an encoding for each reader. Every node's ledger would differ |
| Encode once for all readers | It already was |
