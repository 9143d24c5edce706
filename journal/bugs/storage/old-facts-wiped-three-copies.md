# One old `facts/` folder gave wrong answers, and made three copies delete themselves

**Found by** an independent tester (a model) of disks and recovery, on real processes.

**How it showed.** One node's `facts/` was put back from an older copy. The node got ready, answered 404 for saved transfers, and gave resends a second row.
A later flag made it and two sound nodes delete their whole graph within 5 ms. They held all copies of 12 shards.

**Cause.** There were three.

1. Nothing tied the facts to the checkpoint, so the replay began after a hole.
2. A position without its transfer counted as damage to this disk. The question then went on to the next copy, which judged likewise.
3. Damage deleted the graph.

**Fix.**

1. The facts carry a label with the fingerprint of their checkpoint (`CheckpointFile`), and a start compares them.
2. A missing transfer fails only its question.
3. Damaged files are [set aside](sound-files-were-deleted.md).

| Where to keep the tie | Verdict |
| --- | --- |
| RocksDB's sequence number in the checkpoint | A new component, in a record that backups share |
| The checkpoint's log index in a file in `facts/` | A copy made file by file can have the new file and the old tables. Facts from before the upgrade have no such file, so they would pass under any later checkpoint. Another node's facts would pass too |
| The checkpoint's fingerprint as a key in RocksDB | Chosen. It is flushed as one with the facts. The checkpoint's file has format number 6, with the same bytes, to say that there must be a label |

Facts that are newer than the checkpoint are refused too, since they may have erased an id that the replay needs. Only the checkpoint just before is let through, which a crash can leave.

**Tests.** `BadDisksTest.factsThatAreOlderThanTheCheckpointGiveNoResendASecondRow` and `aTransferThatNoCopyHasFailsOnlyTheReadThatNeedsIt`, and `GraphFilesTest`,
which makes each of six parts of a real folder older, empty, missing and wrong by a bit.

**Cost.** Each checkpoint reads the last one's file and flushes one more small table. A start opens RocksDB twice, once only to read. Earlier releases refuse the new checkpoint, and leave it as it is.

**What is not caught.** Facts and a checkpoint that an earlier release had already let drift apart: they have no label until the first new checkpoint.

**A wrong guess.** At first the label was compared after RocksDB had opened. But opening deletes each table that an old manifest does not name, so it is now read first, read-only.
