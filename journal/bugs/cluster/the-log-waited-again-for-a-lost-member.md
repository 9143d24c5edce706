# At a later start, the log waits again for a lost member (mended)

**Found by** a developer (a model), as a price of [the guard](../../old-disks.md). An independent tester (a model) of fixes to the nodes then found that [`nodes lost` hid the wait](nodes-lost-trusts-a-stored-declaration.md), which is mended.

**How it shows.** Node 4 of five is declared lost, and is not replaced. Later all are killed. The log waits for node 4 until it is declared lost again.

**Cause.** The guard believes only what it is told in this start, since [an old disk could bring back a declaration that has ended](a-restart-forgot-a-lost-node.md).

**What failed.** Each node kept the declaration in the log's folder, and a guard believed one that every node had. That [lost acknowledged transfers](a-healed-disk-kept-an-ended-loss.md), and was removed before any release.

**Fix.** The log [empties the lost node's seat](../../six-seats.md), so the guard needs no word.

**Tests.** `FourSeatsTest` and `DeadMemberIT`. `oldDisksBringBackNoDeclarationThatHasEnded` and `disksThatHaveCaughtUpKeepNoDeclarationThatHasEnded` still pass.
