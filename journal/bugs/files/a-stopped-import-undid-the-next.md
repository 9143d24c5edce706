# The chunks of a stopped import landed above the next import

**Found by** an independent tester (a model) of the fixes for [held-up changes](../api/a-change-held-up-in-the-network.md).

**How it showed.** A follower was cut off for 7 s during an import. The operator stopped it and imported a corrected file. When the link came back,
24 of 800 corrected rows had the old values again, and a further run repaired nothing.

**Cause.** No chunk was held against other chunks. We had trusted the client's reset, but a chunk in a node's outbox is past the check for a hang-up, and lives for 10 s.

**Fix.** Each batch of traces names its file, and a chunk is held against all but its own file's. A lane also keeps the last forgotten position of each of its last two files,
so that a large import's own flood refuses none of its chunks.

**Tests.** `LateChangesTest.whenItIsAChunkOfAnImportThatWasStoppedForAnother`, `RecentChangesTest`.

**Measured** with the tester's script on five nodes, in one run: 0 of 800 rows were undone.

**Cost.** Eight bytes for each recent batch in checkpoints. Of two imports that run at once, chunks may get 412, and the client sends them again.
