# A node that was never heard counted as a copy

**Found by** a model that read this journal for faults that were admitted and left: see [room was misjudged](room-was-misjudged.md).

**How it showed.** In the simulator only. A node died before it had fetched a shard, and the log's members restarted. Then an emptied node with little room was let off that shard and got ready, which left it on two disks under a trimmed log.

**Cause.** A leader with no word from a node took it to hold all that it was given.

**Fix.** Only a node that has said so counts.

**Test.** `RoomForCopiesTest.norWhenTheLeaderHasNeverHeardFromTheNodeThatWasToFetchIt`. Without the fix it breaks the simulator's check of three disks. Its first version also waited for the emptied node to get ready, which it rightly could not while some shard had no live copy.

**Cost.** Such a node stays unready until it has the shard, or a third copy is heard of.
