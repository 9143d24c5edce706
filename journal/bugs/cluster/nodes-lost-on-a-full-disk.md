# `nodes lost` could halt a node whose disk was full

**Found by** an independent tester (a model) of fixes to the nodes, as a lead. It was shown only in a unit test.

**Cause.** The declaration is written to a small file, and a failed write ends the node. A dead node pins the log, so disks may be full just when the command is needed.

**Fix.** Nothing saved rests on that file. The node warns, and the declaration holds until it stops.

**Test.** `DeclaredLossesTest`.

**Cost.** None.
