# A shorter trip through the log

## The problem

At full size and 30,000 a second a decision's median was 47 ms, and three trips through the log were 36 of them. [A trip](a-trip-through-the-log.md) is five crossings, a sync, and a wait for the next entry.
Its offers leave just after an entry has come, so a trip rounds up to whole periods. Every small cure had vanished in that rounding.

The question for many machines: which of the designs below shortens a trip, by how much, and at what cost in cores? One machine has neither 33 nodes' messages at the leader nor a leader whose host takes its cores.

## At full size

33 + 6 machines held scale 1, and got 30,000 a second. A patch switched all nodes every 5 s, in three shuffled rounds. The graph machines' steal was 0.17 to 0.28. Each cell has the three turns.
**The leader's own steal differed far more, and it matters,** so it has a column. Times are in ms, and the trip is the median of a transfer's first.

| Gap | Besides | Trip | p50 at the clients | p99 | The leader's steal | Busy cores: leader; follower; graph machine |
| ---: | --- | ---: | --- | --- | --- | --- |
| 6 | As 0.4.0 | 11.9 | 48.6, 47.2, 46.5 | 84, 83, 81 | 0.26, 0.42, 0.05 | 1.3; 0.9; 1.66 |
| 6 | Readers first. All rows below have that too | 11.8 | 51.3, 46.3, 44.9 | 91, 81, 81 | 0.59, 0.17, 0.01 | 1.3; 0.9; 1.67 |
| 4 | | 9.5 | 46.0, 45.7, 36.6 | 85, 82, 79 | 0.44, 0.47, 0.03 | 1.6; 1.0; 1.73 |
| 4 | Followers count | 8.6 | 41.9, 40.0, 36.2 | 79, 81, 75 | 0.13, 0.55, 0.04 | 1.7; 1.3; 1.75 |
| 4 | Early encoding, and a direct word | 8.3 | 39.6, 36.4, 35.5 | 81, 78, 77 | 0.28, 0.13, 0.06 | 1.5; 1.1; 1.75 |
| 4 | Early sending | 8.7 | 46.5, 41.3, 35.3 | 79, 78, 75 | 0.44, 0.31, 0.04 | 1.6; 1.2; 1.72 |
| 4 | Early sending, and followers count | 8.3 | 38.5, 37.0, 36.2 | 78, 78, 80 | 0.03, 0.33, 0.05 | 1.8; 1.4; 1.75 |
| 5 | Early encoding, and followers count | 9.9 | 42.2, 40.4, 41.1 | 80, 84, 82 | 0.24, 0.08, 0.09 | 1.5; 1.2; 1.76 |
| **3** | **The same. Kept** | **7.2** | **35.5, 35.2, 33.9** | 76, 76, 76 | 0.18, 0.14, 0.07 | 1.8; 1.4; 1.76 |
| 3 | The same, but a node sends only every 4.5 to 6 ms | 7.4 | 38.4, 40.6, 38.0 | 77, 78, 77 | 0.22, 0.20, 0.02 | 1.8; 1.4; 1.72 |

The last four seconds of a turn timed out 9 to 37 transfers, with no pattern. The code that was kept was written afterwards, and these are the patch's figures.

- **Most of the gain is the gap.** Under a sound leader, 4 ms in place of 6 gains 8 ms. That is just what [0.4.0 had lost](where-the-time-goes.md#the-fourth-question), so we no longer suspect the sixth seat, though we did not run five.
  Earlier runs had shown little or no gain from a shorter gap, but they ran at 45,000 and 60,000 a second.
- **The other changes keep a trip within its periods when the leader is starved.** Under a sound leader each gains about 1 ms or less at a gap of 4. With a steal near 0.5, the followers' count gave 40 for 46, in one turn against two.
- Readers first gains nothing that shows at a gap of 6, and we did not run it apart at a shorter one.

## The designs

| Design | What it does | Verdict |
| --- | --- | --- |
| A gap by the load | 80 µs for each node, from 3 to 6 ms. From 1,000 transfers a second for each node on, twice that, which is 0.4.0's | Kept. It costs the graph machines 5 percent, and the leader half a core, while they have it. The threshold is a guess between 30,000, where it gains, and 45,000, where it hardly did |
| Followers count | Each member tells the followers when it has synced, so a feeder knows of the commit one crossing sooner. The leader's machine is met once in a trip, and not twice | Kept. It costs 25 small packets for each entry, all among the members |
| Readers first | A feeder's frames leave by its front loop's thread, and so waited while it applied the same entry | Kept |
| Early encoding | A feeder encodes and compresses an entry while that waits for its commit | Kept. The patch began after the sync, and the code begins when the entry arrives |
| Early sending | The feeder also sends it then, and only a mark after the commit | No better than early encoding, for twice the feed's packets |
| A direct word | The leader tells of a commit without waiting for Ratis's thread | Needless once followers count |
| Fewer messages than entries | Spares the leader | It lost 4 ms, and the leader was no less busy |

The commits "log: try ways to shorten a trip" and "log: take the trials out" have the patch.

## Is the followers' count safe?

To Raft it is: an entry is committed once a majority has synced it in the term that wrote it, whoever notices. A follower counts only under seats that are settled, and only for an entry that it holds itself.

**To [the guard against old disks](old-disks.md) it was not.** A starting member that hears from all others sets no fence. That relied on the leader: either it still runs and shows the entry, or it has restarted and counts no more.
But followers go on counting. Two members sync an entry, say so, and come back on old disks. They ask everyone, and nobody has it yet. Then it arrives at two more, which count four, and a later leader lacks it.

So a follower drops what a member said before it last asked. Each word names its sender's incarnation, and counts only if a roll call since the last question has confirmed that one. The guard already kept that record, for planned stops.
`GuardModelTest` now lets entries arrive and be counted after their author has gone. With four, five and six seats it finds that loss without the rule, and none with it. It does not cover a count beside a move of seats.

## Two runs that told little

This kernel has no netem, so a tunnel device delayed each packet by 0.9 ms. Nine nodes on seven busy cores took 21 to 33 ms for a trip, and were slower with every design that sends more.
Fifteen nodes on a quiet machine of 32 cores, at 8,000 a second, were still compiling and nearly full. The median trip of six turns was 14.0 ms at a gap of 6, and at a gap of 4 it was 15.4 alone, 13.4 with readers first and early encoding, and 12.8 with the followers' count. Single turns differed twofold.
We took readers first for the cause of the 2 ms, and full size did not bear that out.

## What stands in the way

A trip is now 7.2 ms, and its limit with four crossings is 4.2. The notice takes 8.8, which is three periods. The way in takes 2.2, the median check 3.5, and the client's own round trip 3.

| Not built | Why not |
| --- | --- |
| Offers that are timed for the next entry | By our estimate it gains 2 ms at a gap of 6, and next to nothing at 4 or less, since reports would wait for the beat too |
| An entry as soon as most nodes have answered the last but one | The answers' spread is about a period, so the wait stays |
| A verdict that is offered before its notice, and counts only behind it | It would overlap two trips, and gain about 8 ms with no packet more. But a check would end before the notice, which the design forbids |
| Offers through the feeders | The leader would get 5 messages for an entry and not 33, for one more crossing in each trip |
