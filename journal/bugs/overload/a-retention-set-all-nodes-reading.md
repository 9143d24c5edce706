# A retention had all nodes read at once, as fast as they could

**Found by** the same run at full size as [the flagged provider](a-flagged-provider-tripled-every-check.md). That run does not say what share of its refusals was the retention's.

**Causes.** A cutoff did three things on every node in the same moment.

- It began a new mule filter, with waves of reads that followed each other at once. At scale 0.05 that is 145,000 questions a node, so about three million at full size, where a node's checks ask 6,000 a second.
- It dropped the payroll hub's dead ends, which were then scanned again from the oldest forgotten payment on.
- Until the edges were erased, shards listed the forgotten ones for the search to drop, and a selection walked through them all. Erasing is paced, and takes many minutes.

**Fix.** A filter that no check waits for rests a millisecond for each read of a long wave, and takes over only once it has caught up. Dead ends outlast a cutoff while they have room.
A band names the cutoff, so the store passes over whole runs and zones that are forgotten. [The decision](../../ordinary-acts.md) has the figures.

**Tests.** `RenewalTest`, `ForgottenEdgesTest`, and two new ones in `DeadEndsTest`. Its story of a hub that is scanned anew now has no room left, since with room that was the bug.

**Cost.** At full size a new filter takes a quarter of an hour or more, and the heap holds two meanwhile. A run of which a part is forgotten takes 2 bytes of heap for each 64 edges.
