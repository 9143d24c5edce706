# A node that reached only a copy which was cut off from the log stayed ready

**Found by** an independent tester (a model) of the core, on nine real nodes. One copy of a shard was cut off from the log's members, and another node from that shard's two other copies.
That node answered `/readyz` with 200 in 100 of 100 probes, showed no alert in 99, and timed out 80 of 100 rings. It is a hole in [an earlier fix](a-ready-node-that-shows-no-alert.md).

**Cause.** `Presence` counted every copy that answered pings. One that has stopped following the log still lists its shards, and answers each question with "behind".

**Fix.** A copy does not count once its writer has applied nothing for 1.5 s while this node's ledger is ahead of it, unless this node hears all the shard's copies. So a writer that hangs is covered too.

| Option | Why not |
| --- | --- |
| Count only copies that are ready | Nodes ask each other in order to get ready |
| Count only copies that are under 1.5 s behind, as the tester proposed | In an import all copies may be, and nodes would take turns at being unready by how far their own ledgers have come |
| Leave out a copy that stands still, whoever else is heard | In a stall of all copies no node could check, which stops takeovers and helpers. With no node silent, nothing now changes |

These were weighed by reading. Only the chosen one was built.

**Test.** `OutOfReachTest.norIsOneThatReachesOnlyACopyWhichIsCutOffFromTheLog` failed before.

**Cost.** One comparison for each status heard. That node still times its transfers out until it notices, for up to 2 s, where a copy that is silent takes under half a second.
