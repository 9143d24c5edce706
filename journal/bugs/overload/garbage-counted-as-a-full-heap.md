# Garbage counted as a full heap

**Found by** our own last run at full size, as 207 refusals in ten minutes.

**Cause and fix.** See [one rule for the heap](../../one-rule-for-the-heap.md).

**Test.** `HeapIT.oldGarbageIsCollectedAndNeverCountsAsFull` fills the old generation to 93 percent, drops every third object and then hardly allocates. It replaces a test whose garbage was all young.

**Cost.** A heap that is truly full is noticed after 2 s, and not 1.
