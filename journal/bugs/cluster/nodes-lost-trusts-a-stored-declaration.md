# `nodes lost` exits with 0 while the log still waits (open)

**Found by** an independent tester (a model) who tried to break [the storing of declared losses](a-restart-forgot-a-lost-node.md), which caused it. It showed in both runs, and not in the control.

**How it shows.** Node 4 is declared lost, and all stop. Nodes 0 to 2 start, and `nodes lost 3` exits with 0. The log waits until node 4 is declared again.

**Cause.** `LossDeclaration` excuses a silent node if every other lists it in `all_lost`. That list now outlives a restart, but the log's guard must be told at each start.

**Cure, not yet tried.** While the guard waits, leave out of `all_lost` the nodes that it was not told of in this start. There is no test yet.
