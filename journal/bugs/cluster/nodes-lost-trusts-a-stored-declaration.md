# `nodes lost` exited with 0 while the log still waited

**Found by** an independent tester (a model) who tried to break [the storing of declared losses](a-restart-forgot-a-lost-node.md), which caused it. It showed in both runs, and not in the control.

**How it showed.** Node 4 was declared lost, and all stopped. Nodes 0 to 2 started, and `nodes lost 3` exited with 0. The log waited until node 4 was declared again.

**Cause.** `LossDeclaration` excuses a silent node if every other lists it in `all_lost`. That list now outlives a restart, but the log's guard must be told at each start.

**Fix.** While the guard holds a member back, `all_lost` leaves out the nodes that it was not told of in this start. The command then names them, and exits with 1. [The wait itself](the-log-waited-again-for-a-lost-member.md) stays.

**Test.** `OldDisksTest.aLaterStartSaysThatItMustBeToldAgain`, in formats 4 and 5.

**Cost.** None.
