# One node stayed open in an overload, and let in what the others refused

**Found by** a developer (a model) who traced a failure of `aLoadThatStaysAFifthAboveTheCapacity…` on a shifted seed, with 7 percent timeouts.

**Cause.** Each node ended its rationing a second after its own last refusal. With a slight excess one node can go a second without any, by chance or because a balancer sends it nothing. The others' windows kept the queues
too short for it to find the overload again, and its part of the requests was no surge. So it took all that came, with the others' resends, until its budget of timeouts was spent. Those fell on every node.

**Fix.** A node's report of its load says whether its window has refused. While some node's has and the queues are long, every node rations. Refusals for a full disk or a backlog of checks do not count.

| Slow writers at 115 percent, sent to four nodes and then to all five. Twelve seeds | Seeds with timeouts in the next 2 s | Their timeouts, of about 4,000 |
| --- | ---: | ---: |
| As it was | 7 | 79 to 282 |
| **While another node refuses and the queues are long** | 2 | 11 and 12 |
| While another node refuses | 2 | The same. Left out, since chance refusals could then keep each other going |

`aLoadThatStaysAFifthAboveTheCapacity…` with slow writers failed on 4 of 24 seeds, and now on 1. `onceItIsRationed…` with slow writers failed on 7 of 96, and now on those and 2 more, each by about five timeouts.

**Wrong guess.** The first story had twice the capacity, and showed nothing on the old code. We suppose that so large a jump at the idle node is caught at once.

**Test.** `OverloadAtItsEdgesTest.aNodeThatWasSentNothing…` had 636 timeouts, and has none. The bug was seen only in the simulator. With the fix, five real nodes were flooded three times through four and then all five.
A calm bank had no timeout or refusal, and nothing was refused 2 s after a flood. The old code was not run there.

**Cost.** One more field in each report. A bank that is over its share is also held to the window at nodes that used to let it through.
