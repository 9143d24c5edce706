# While two seats moved, two wrong clocks moved all stamps

**Found by** an independent tester (a model) of the core, on seven real nodes under libfaketime.

**How it showed.** Two followers' clocks were an hour ahead, and stamps stayed right. Then two other members were removed at once. Stamps jumped an hour and stayed there.
None of ten real rings alerted, and ten that were no rings did.

**Cause.** [The median of the clocks](one-clock-moved-all-stamps.md) was taken over the seats' present holders, as far as they had been heard. Nodes ping only seats, so for about 100 ms the leader had three readings, and two were wrong.
One stamp in that time is enough.

**Fix.** `ClusterClock` keeps its readings by seat. A seat that has moved votes with its last holder's reading until the new holder has answered.

| Option | Why not |
| --- | --- |
| Ping every node | The pings would grow with the square of the cluster |
| Move one seat at a time | Four readings with two behind would still be wrong, and a second dead member would wait |
| Count a seat that is not heard as the earliest | Never ahead. But with two members dead since the start, one clock that is behind would hold the stamps back for good |

[Two related cases](two-wrong-clocks-can-still-win.md) stayed open, until [another rule](../../stamps-need-three-clocks.md) replaced this fix.

**Test.** `ClocksTest.twoWrongClocksAreOutvotedWhileTheOtherSeatsMove`, with clocks ahead and behind. Both were an hour off before.

**Cost.** None on a transfer's path: each entry still takes two medians of five.
