# The index of blocks was outside the heap's account

**Found by** a reviewer (a model) who read the code. No node was seen to run out of heap for it, and it was in no release.

**Cause.** The [index of the sequences' blocks](../../plain-files.md) lies on the heap and grows with the transfers that a node keeps. The account did not know of it, so hubs, searches and requests counted on the same bytes.

**Fix.** A node's `FactFolder` charges the index to the account at its start and after each flush, and gives it back when it closes. A fixed share would be too large on a new node and too small on a full one.

**Test.** `FactFolderTest.theIndexesOfBlocksCountInTheHeapsAccountWhileTheyAreHeld`.

**What stays.** The charge lags by one checkpoint. Only a retention or more nodes make the index smaller.
