# A restore held every node's edges in its own memory

**Found by** an independent tester (a model) of the operator's tools, who watched the memory of `init --restore`.

**How it showed.** The one process that restores held the edge files of all 16 nodes at once, 188 MiB where the largest node had 13. A node's edges may fill most of a machine, so a large backup would not restore on one.

**Cause.** Each finished run is opened, and opening copies it into the process's memory, as a node wants. The restore gave that no limit, and only the garbage collector frees a copy.

**Fix.** The restore maps its runs, and copies none. The kernel can drop those pages. The tester's script now finds 0 MiB. An upgrade's respelling had the same mistake, and the same cure.

**Test.** `BackupIT.aRestoreKeepsNoEdgesInItsOwnMemory`, which failed before the fix.

**Cost.** The restore no longer reads each run back, which a node's start does anyway. A shard that [needs a merge](pages-from-unlike-copies.md) is read block by block.
