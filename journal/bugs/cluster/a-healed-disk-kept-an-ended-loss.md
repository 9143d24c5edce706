# A healed disk kept a declared loss that had ended, and acknowledged transfers were lost

**Found by** an independent tester (a model) of fixes to the log. Our attempt to end [the repeated wait for a lost member](the-log-waited-again-for-a-lost-member.md) caused it. No release had it.

**How it showed.** On five real nodes, with never more than two bad disks at once:

1. Node 4 dies and is declared lost. Disks 0, 1 and 2 are copied.
2. Node 4 returns emptied, while node 3 is down.
3. Node 4 is paused. Node 3 starts, disk 2 is put back, and both nodes get ready.
4. Nodes 2 and 3 stop. Nodes 0, 1 and 4 acknowledge 20 transfers.
5. All stop, and disks 0 and 1 are put back. Nodes 0 to 3 start, and node 4 is late.

The log went on without node 4, and all 20 transfers were gone. In the control, where node 2 keeps its own disk, the log waited and lost none.

**Cause.** In format 5 each node kept the declaration in the log's folder, and showed it in its report to a guard. A guard believed one from an earlier start if every node that it heard had it. In step 5 all four did.

**The wrong argument.** We had written: "A member that returns acknowledges nothing until three others have answered its guard. At most two of their disks are put back, so the third lacks the declaration, and the log waits."
But the promise is two bad disks at a time, and a disk counts as good again once its node is ready. So all three can be put back in turn. Catching up mended a disk's log, and left its declaration.
Our test put back only two disks, at one moment.

**Fix.** The mechanism is removed: the store (`Losses`), its list in the guard's report, and the rule. In every format the guard believes only what it is told in this start.
[`nodes lost` names a node that must be declared again](nodes-lost-trusts-a-stored-declaration.md).

**The narrower cure, not built.** The tester proposed that a guard which passes drops each kept declaration that it was not told in this start and that some node lacks, and syncs that before its node is ready.
We know no story that breaks it. But the mechanism bought only availability, and with it saved events would rest on one more argument about old disks, which must also hold for spares and moving seats. The last such argument had looked sound too.

**Cost.** While a lost member is not replaced, each start at which the log waits needs `nodes lost` again, as in 0.2.0. Format 5, which is not released, loses the list.

**Test.** `OldDisksTest.disksThatHaveCaughtUpKeepNoDeclarationThatHasEnded`. With the mechanism, the four elect a leader without the only holder of an entry.
