# A node that was given another's data folder dropped its shards

**Found by** an independent tester (a model) of the operator's tools, by reading. It was not run on real processes.

**How it would show.** After `init --restore`, each node's folder is moved to its host by hand. If they are mixed up, each node drops the shards that are not its own, on all machines at once.

**Cause.** A checkpoint names no node, and a start drops whatever the placement does not give it.

**Fix.** A checkpoint's whole shards are always among those that its own ledger gives its node. A start checks that, and otherwise stops with the cause. A folder with only this node's shards loses none, and passes.

**Test.** `BadDisksTest.aNodeThatIsGivenAnothersFolderStopsInsteadOfDroppingItsShards`, which fails without the check.

**Cost.** None. No format changed.
