# A segment was replaced under a running node

**Found by** the developer (a model) who made nodes notice replaced folders, as a limit of that fix.

**Cause.** Ratis keeps its newest segment open. If a copy is moved over it, later entries go to a file with no name. If a copy is written over it, they follow a hole. The member acknowledged them either way.

**Fix.** Twice a second the member lists its segments, and reads on by name from the last entry that it has read back. After four looks on end that do not reach its synced and committed entries, it ends.
Its next start is one with an old disk.

**Considered.** Comparing inodes at each sync. That misses `cp`, and Ratis itself begins a segment anew under the same name when it cuts one.

**The same elsewhere.** RocksDB only appends to its `MANIFEST`, and the scrub does not read that. Each flush now compares its end with what RocksDB has written, and with what the last flush saw.

**Left.** A replaced closed segment counts as rot: a read, the scrub or a start finds it. [The graph's other files](a-file-of-the-graph-was-missed-late.md) came later.

**Tests.** `BadDisksTest.aMemberStopsWhenOneOfItsSegmentsIsReplaced` and `RocksFactStoreTest.theNextFlushFindsThatTheManifestWasReplaced`.

**Cost.** [New entries](a-replaced-segment-was-closed-unnoticed.md) are read from the page cache in each look, on the keeper's thread. We did not measure it.
