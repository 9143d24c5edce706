# After a stall, two waits added up to a late alert

**Found by** a run at full size, in which an alert took 5.2 s after all writers had stalled for 2 s. A developer (a model) then saw the like in the simulator, by timing each alert from the request that was accepted.
The simulator's checker counts from the save, and so had missed it. That the run at full size had this cause is not shown.

**Cause.** An overdue request waits 3.5 s or more to be let in. Its check then gave way to newer ones for up to 1.5 s, counted from when it reached its loop, which did not know its age.

**Fix.** A late check's assignment says how long ago its deadline passed, as a negative time left. A loop's late checks stop giving way once one of them is 3 s past its deadline.
Until format 5 is in force, other nodes are told only that the deadline has passed, and give way as before.

| Slow checks, four seeds each | The slowest alert before, s | Now |
| --- | --- | --- |
| A stall of 2 s at 90 percent | 3.5, 4.3, 4.9, 5.2 | All under 5 |
| A stall of 1 s at 95 percent | 4.4, 4.7, 5.2, 5.6 | All under 5 |

The figures before come from a draft of the test, whose runs can differ.

**Cost.** Such checks take turns with new ones sooner, which can time more of those out.
After a stall of 2 s at 70 percent, refusals went on for 3.6 s on the one seed that was run with the fix. Without it they did for 0.3 s on two seeds, that one included, and about 3.7 s on two others.

**Test.** `SurgeTest.afterAStallEachAlertComesWithinFiveSecondsOfItsRequest`. Only one of its three cases fails without the fix: a stall of 1 s on seed 52, at 5.16 s.

**Still open.** A request may wait 4.5 s, which leaves its check half a second. The time that a refused transfer spends on resends is not counted. Nothing was run on real processes.
