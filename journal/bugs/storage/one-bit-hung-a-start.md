# One changed bit hung a node at every start

**Found by** an independent tester (a model) of the core, which changed bits in RocksDB's files.

**How it showed.** With the type of a manifest's record changed from 1 to 5, the node logged its first line and then used a core for ever. After a power cut, five members waited for it.

**Cause.** RocksDB 11.8.1 never returns from the open. Type 5 belongs to recycled logs. We did not read its source.

**Fix.** Before each open, `ManifestFraming` walks the records' headers and calls any such type damage. A deadline would have had to guess how long a sound open may take, and could not end the native call.

**Test.** `RocksFactStoreTest.aManifestsRecordOfAnotherTypeIsDamageAndNoHang`. The tester's sweep ended at this hang, so other bytes may have one too.
