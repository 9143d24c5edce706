# A running node missed a file of its graph only hours later

**Found by** the developer (a model) who made a node [notice a replaced segment](a-segment-was-replaced-under-a-running-node.md), as a limit of that fix.

**Cause.** Runs are read from memory or through open files, and so are RocksDB's tables. A node whose file was deleted went on counting as one of the three disks until the scrub came by, which may take six hours. Nothing but a start read `CURRENT`.

**Fix.** Each checkpoint first checks that every run and table file that it rests on is there with its size, and that `CURRENT` names the manifest in use. Anything else is damage, and the node is rebuilt.

**Considered.** Comparing inodes or times. A run or table never changes, so its own copy does no harm, and would have cost a rebuild. Other bytes of the same size are rot, which the checksums find.

**Tests.** `RocksFactStoreTest.theNextFlushFindsThatAFileIsGone`, whose first case was marked as expected to fail, and `DamagedRunsTest.theNextCheckpointFindsThatARunIsGone`.

**Cost.** One look at each file for each checkpoint, on the upkeep loop. We did not measure it.
