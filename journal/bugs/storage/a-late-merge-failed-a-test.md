# A late merge failed a test of files that are set aside

**Found by** a full run of the tests on an overloaded machine, once. `GraphFilesTest` spoilt the edges, and missed one of RocksDB's sound tables among the files that were kept.

**Cause.** In 150 further runs that table was already gone when the test's set-up ended. RocksDB merges it away at the lowest priority, so we infer that the merge was starved, and ran at the test's own start instead. We did not reproduce that.

**Fix.** The set-up waits until no merge is due or running. The harms and the assertions are unchanged.

`RocksFactStoreTest` once failed in a like way. It overwrote the first `MANIFEST` in the folder, and nothing noticed. RocksDB deletes the last start's in the background, so that was probably the one. The test now takes the file that `CURRENT` names.
