# A position from before a restore guarded nothing

**Found by** an independent tester (a model) of the fixes for [held-up changes](a-change-held-up-in-the-network.md), from the code.

**How it showed.** In tests only. The Java client went on sending position 1,000 after a node had told it 5, and a node saved a change whose position lay beyond its log.

**Cause.** The client kept the highest position that it had heard. No change lies above a position beyond the log, so none could contradict.

**Fix.** The client keeps the latest position. A node answers 412 to one beyond its log. It does not for a chunk, which has no barrier, but an import reads a fresh position first.

**Tests.** `DoubtTest.thePositionGoesBackWithARestoredCluster`, `LateChangesTest.aBoundFromBeforeARestoreIsRefusedIfItLiesBeyondTheLog`.

**Cost.** After an answer from a node that is behind, the client may send a change twice.
