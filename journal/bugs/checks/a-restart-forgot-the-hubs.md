# After a restart, payments to a large hub timed out

**Found by** a reviewer (a model) of this journal, by reading. [An earlier run](caches-outgrew-a-small-heap.md) had seconds of timeouts for a hub of two million payers.

**Cause.** A node keeps an innocent hub's edges only in memory, and said that it was ready without them. It also forgot them at every change of the placement, even one that left its own shards alone.

**Fix.** With each checkpoint a node stores the keys of the hubs that it has read to their end. At a start it reads those in the slow lane before it is ready, within the room for hubs and 4,500 slices.
What a copy remembers now ends only when its own shards change. That also spares the queues their walk over closed alerts.

On five real nodes with a hub of two million payers, 16 of the first 80 payments to it timed out, and none of 80 after a restart of all. We did not repeat that run without the fix.

**Cost.** Such a node is ready later, by the time of that reading. The whole start took 19 s on six busy cores.

**Not closed** by this: a node that had never read the hub. [That fix](a-stand-in-had-never-read-the-hub.md) replaced the stored keys.

**Test.** `LargeHubsTest`.
