# One bank's flood timed out a calm bank for as long as it lasted

**Found by** an independent tester (a model) who checked a record against the promises. A bank that sent 100 a second had 6 to 11 percent timed out, while another kept 100 requests of 100 lines open.

**Causes.** There were three, and the guess at the time, that the calm bank needs queues of its own, was none of them.

| Cause | Seen in | Fix |
| --- | --- | --- |
| The window was steered by no more delay than the loops' queues explained. Transfers that waited for a core or in the log did not count, so it grew while 99 percent of answers were late | A trace on five real nodes | All that slow answers take beyond an `Allowance` counts |
| It aimed at 100 ms for nine answers in ten, however slow the tenth was | The same | While a bank within its share is sending, the aim falls by up to 30 ms for as long as answers are late |
| A node with nothing under way took any request whole, also 100 lines into a window of 30 | The simulator's small cluster | A rationed request is cut to the window, and its other lines get 429 |

The allowance is never less than what answers took before the rationing, or have taken for 2 s at the smallest window. Else slow machines would keep a load rationed for good, as they [once did](../../rationing.md).

**Tests**, in `TimePromisesTest`, each on 20 seeds. `onceItIsRationed…` had 22 and 86 timeouts of the calm bank's 300, and has none. In `aFloodThatWaitsWhereNoLoopSeesIt…` one in seven of its answers was in time, and now all are.

**On five real nodes** with the tester's script, on six cores of a machine whose load was over 100 on 32. The calm bank sent about 2,350 in three floods.

| Steering | Its timeouts | The flood's transfers decided |
| --- | ---: | ---: |
| As it was | 819 | 156,000, of which 54,000 timed out |
| Only cutting requests | 687 | 150,000, of which 65,000 |
| A fixed aim of 100 ms, with no bound by the queues | 41 | 182,000, of which 5,000 |
| A fixed aim of 80 ms | 57 | 72,000, of which 2,700. The window stayed at its floor, since quiet answers took nearly that long |
| An aim that follows late answers, cutting to the free room | 14 | 135,000, of which 3,000 |
| **The same, cutting to the window** | 9 | 91,000, of which 2,500 |

Each is one run, and only the first and the fifth ran in turns. With less load on the machine, the old steering timed out 119, and decided 670,000. The new one was not run there.

**Wrong turns.** At first a request that was cut did not count as refused, so rationing ended on some nodes in the middle of a flood. Cutting to the free room, and not to the whole window, made
`aLoadThatStaysAFifthAboveTheCapacity…` fail on 4 of 12 seeds instead of 1. An average for the quiet answers took in the flood's own backlog, so it is their minimum.

**Cost.** A bank that floods gets less, where its answers are slow. A request of up to 100 lines can be refused in part, so a program that sends all of it again may not get its last lines in until the overload ends.

**Still open: the first second.** A surge of full requests can be told from chance only after about 17 of them, and a small cluster needs most of a second for those.
`aFloodOfFullRequestsTimesOutNoCalmBank` had 12 to 94 timeouts, all then. Letting the first requests in line by line would cure it, but would delay every full request to an idle cluster.

**Tried for the first second, and taken out.** A sender that had more than doubled, and had more than all the others, waited at the door. Each node let in its part of a first allowance, plus what it had decided in time in two quiet trips.
So the lines doubled with each trip for as long as the cluster followed. A request that had waited 100 ms in a surge began the rationing.
The harmless burst is 300 to 1,000 lines within 60 ms, beside one calm bank, to a cluster that can carry it but takes 4 ms more for each hop. Six seeds for the flood, and two for the burst:

| Variant | The calm bank's timeouts, slow checks | With slow writers | The harmless burst's timeouts |
| --- | ---: | ---: | ---: |
| None of it, with [checks begun by deadline](a-burst-timed-itself-out.md) | 0 to 9 | 73 to 93 | 0 |
| Waiting only while a queue of this node is over 15 ms | 0 to 5 | 16 to 68 | not run |
| An allowance of 100, and a whole request if the cluster is idle | 0 to 1 | 1 to 16 | not run |
| That, and waiting while a queue is over 15 ms | 0 | 0 to 7 | 70 and 128 |
| That, with an allowance of 50 | 0 | 0 to 1 | 92 and 233 |
| An allowance of 50, and never a whole request | 0 | 0 | not run |

The variants also cut to the window what was admitted just before the rationing, which alone changes nothing. What spares the calm bank times out plain use. The slow network leaves time for two trips, so most of the burst must go in before any answer. The same lines take the small cluster 350 ms, and before an answer
the two clusters look alike to a node. A quicker clock than answers, such as the node's own writer, might do better, and was not tried. Nor was a capacity that the cluster remembers or is told.

**Tried with [one queue](../../one-queue.md), and left out.** Until shedding begins, a request that is larger than the limit goes in whole whenever there is any room. A prototype cut it to the room in a flood, if it was overdue or answers were slow.
On six seeds the calm bank's timeouts fell from 8 to 30 to 3 to 16 with slow checks. With slow writers they were 52 to 86, and then 39 to 68. The first quarter of a second hardly changed. No other story was run with it.
