# A burst of hard searches filled the check loops (open in part)

**Found by** the timed promise check, and traced on real nodes by a developer (a model).

**How it showed.** One bank sent about 47 payments between two dense groups in a quarter of a second. A fifth to three quarters of another bank's transfers timed out in the next two seconds.

**Cause.** Each search used up its allowance on the check loops before it became hard. A sender's nth search got an nth of 262,144 units, so ten on a node could do half a million there.

**Wrong guess.** We had blamed the nodes that answer hard searches' questions, whose work no pace counts. But the `slow` loops took no more than half of their time, and most timeouts fell into the first second.

**Fix.** A search that proves hard after over 16,384 units begins a *burst*. For half a second, or until that search ends, its sender's others on the node get only the 2,048 units that any search has.
One that is cut short begins no burst. So a stream of middling searches cannot keep itself in the slow lane, which [was tried and did harm](middling-searches-are-charged-to-nobody.md).

Five nodes had six cores of a virtual machine whose others were overloaded. Each group had 2,000 accounts and 60,000 transfers. A prototype switched the rule between bursts, in one cluster for each row:

| The other bank's timeouts, of about 600 | Without the rule | With it |
| --- | --- | --- |
| 2,048 units whenever the sender has any hard search. Not kept, since that could last for minutes | 17, 126, 137, 188, 224, 129 | 6, 5, 12, 24 |
| **The fix** | 235, 458, 328 | 15, 77 |

**Also tried:** counting all of the `slow` loop's time against the pace, and slowing the pace by the node's strain. On shared cores noise hid any gain: 221 and 506 timeouts without, 270 and 1,101 with the first, and 20 and 197 with both. Both would delay alerts, so they were dropped.

**Cost.** In a burst, the sender's searches of 2,048 to 65,536 units start again as hard ones, and may time out. That was not timed at a high rate.

**Test.** `trail.HardSearchesTest.searchesRightBehindAHardOneLeaveTheChecksLoopsEarlyButOnlyItsSenders`.

**Still open.** The first searches of a burst keep their allowance, and so do those that begin together. That has no test, since the simulator charges nothing for a search's own steps.
