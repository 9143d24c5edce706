# The log waited again for a lost member, and `nodes lost` hid that

**Found by** an independent tester (a model) of fixes to the nodes. The wait itself was a known issue.

**How it showed.** Node 4 of five was declared lost. Later all stopped, and node 3 did not return. `nodes lost 3` exited with 0, while the log went on waiting for node 4.

**Cause.** [An earlier fix](a-restart-forgot-a-lost-node.md) stored the declaration for the placement, but not for the log's guard, since an old disk could bring back one that has ended. The command took the placement's word for the guard's.

**Fix.** Each node keeps the declaration in the log's folder too (`Losses`), and shows it in its report to a guard. A guard believes one from an earlier start only if every node that it hears has it, and it must hear all that are not lost.
A node takes the declaration off its disk before it answers the lost node's guard, and when seats begin to move. While a guard waits and lacks the word on a node, the command names that node and exits with 1.

**Why that is safe.** A member that returns acknowledges nothing until three others have answered its guard. At most two of their disks are put back, so the third lacks the declaration, and the log waits.
The earlier argument against storing it had let each member believe its own disk.

**Left.** The first wait for a dead member [has no safe cure](a-start-waits-for-a-dead-member.md). Under format 4 nothing is kept, since 0.2.0 could run on the disk and answer without deleting it.

**Tests.** In `OldDisksTest`: `aLaterStartWaitsOnlyForThoseThatWereNotDeclaredLost`, `underFormat4ALaterStartSaysThatItMustBeToldAgain`, and `oldDisksBringBackNoDeclarationThatHasEnded` for the story that must still wait.

**Cost.** A list in the guard's report, in format 5. The first question of a node that returns is refused, and repeated 0.1 s later.
