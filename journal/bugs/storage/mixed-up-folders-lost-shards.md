# A node that was given another's data folder dropped its shards

**Found by** an independent tester (a model) of the operator's tools, by reading. A tester (a model) of disks and recovery then showed it on real processes.

**How it showed.** After `init --restore`, each node's folder is moved to its host by hand. If they are mixed up, each node drops the shards that are not its own, on all machines at once.
With six nodes' folders swapped in pairs, `edges/` fell from over 110 KiB to under 1 KiB on each, and no saved transfer could be read again.

**Cause.** A checkpoint names no node, and a start drops whatever the placement does not give it.

**Fix.** A checkpoint's whole shards are always among those that its own ledger gives its node. A start checks that, and otherwise stops with the cause. A folder with only this node's shards loses none, and passes.

**Test.** `BadDisksTest.aNodeThatIsGivenAnothersFolderStopsInsteadOfDroppingItsShards`, which fails without the check.
With the fix, the second tester's script passes: all six nodes stop, and each keeps its 112 KiB. With the folders put right, all get ready and 20 of 20 sampled transfers are there.

**Cost.** None. No format changed.
