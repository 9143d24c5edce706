# Edges that a retention had forgotten kept other hubs out of memory

**Found by** an independent tester (a model) of the core, by reading. Its script for real nodes never ran to its end, and a unit test then showed the bug.

**How it showed.** Every payment to a second hub scanned all its edges, though nothing of the first hub was in the graph any more.

**Cause.** A kept hub only grows, and one that is in use is never forgotten for another. So its size followed the cluster's age.

**Fix.** A kept hub notes every 512th edge. When a hub finds no room, the node drops the others of which over half is forgotten.

**Cost.** The next payment to a dropped hub reads what is left of it, and may time out.

**Test.** `HubRoomTest.edgesThatARetentionHasForgottenKeepNoOtherHubOut`, which failed first.
