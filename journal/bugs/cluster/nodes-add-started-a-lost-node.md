# `nodes add` started a node that was declared lost

**Found by** a reviewer (a model) who read the code, and confirmed on real nodes by an independent tester (a model) of the operator's tools.

**How it showed.** On a cluster from `up`, the manual's `nodes lost` and then `nodes add` started the lost node too, on a folder that the manual says to empty first. If that node could not start, the command failed.

**Cause.** `nodes add` ran all of `up`.

**Fix.** It starts, and waits for, only the nodes that it added.

**Test.** `ResizingIT.addingANodeStartsNoOther`.
