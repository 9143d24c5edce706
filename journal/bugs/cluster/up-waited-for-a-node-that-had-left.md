# `up` waited for a node that had left

**Found by** an independent tester (a model) of resizing.

**How it showed.** `nodes remove` was interrupted, and the cluster finished the removal. After `down`, `up` started the node that had left and waited ten minutes for it.

**Cause.** Only a `nodes` command rewrote `nodes.json`, and the members no longer talk to a node that has left, so it never learns of it.

**Fix.** While it waits, `up` asks a ready node for the members. It stops those that have left, and takes them out of `nodes.json`.

**What failed.** Making such a node say in `/readyz` that it has left broke the simulator's check that a calm cluster refuses nobody: until it is stopped, it is meant to go on serving
the senders that still use it. That was dropped.

**Test.** `ResizingIT.aLocalClusterGrowsAndLosesItsLeaderUnderLoadAndStartsAgainAsItIs` now puts the old list of nodes back before its last start.

**Cost.** One read for each look that `up` takes, while some nodes are ready and others are not.
