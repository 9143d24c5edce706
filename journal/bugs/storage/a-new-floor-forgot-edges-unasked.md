# On a nearly full cluster, a new floor forgot edges with no confirmation

**Found by** an independent tester (a model) of the operator's tools. It showed again on five real nodes of 0.2.0, each with 330 MiB free.

**How it showed.** The dry run of `shortest_edges` showed that nothing would be forgotten, and the change needed no `--confirm`. Within seconds half of the edges were gone, and 50 of 100 rings were approved.

**Cause.** The plan of a change, `Forgetting`, knew only of cutoffs by age. Those for want of room came from `RoomMaker`.

**Fix.** The plan uses `RoomMaker`'s own test of a nearly full cluster. If that holds, all that a new or lower floor sets free counts as forgotten at once. Raising the floor needs no confirmation.

**Test.** `NearlyFullTest.aNewFloorForgetsAtOnceOnlyOnANearlyFullClusterAndThePlanSaysHowMuch`. With the fix, the command was refused on real nodes, and none of the 100 was approved.

**Cost.** The dry run gives the most that can go. The cluster stops earlier if it has room again.
