# A shorter retention needed room before it gave any

**Found by** an independent tester (a model) of the operator's tools, on real nodes with small file systems.

**How it showed.** The disks had just become nearly full, and the operator shortened the retention. Four of five nodes ended with no byte free.

**Cause.** Erasing edges rewrites each run, and the old file stays until the next checkpoint. Up to 512 MiB of them could wait, while a disk that is nearly full has 256 MiB and a twelfth of its edges left.
So the manual's cure for a full disk could fill it, on all nodes at once.

**Fix.** Merges also pause once the replaced runs take a quarter as much as is free, and then ask for an early checkpoint.

**Test.** `RoomForCopiesTest.aRetentionOnANearlyFullDiskDoesNotRewriteAllRunsBeforeItDeletesAny`.

**Cost.** With under 2 GiB free, a node that is merging takes checkpoints up to every 2 s.
