# A lost node's copies went nowhere, or where they did not fit

**Found by** the developer (a model) who [mended hung disks](hung-disk-pinned-the-log.md), and by an independent tester (a model) of the operator's tools, on real nodes with small file systems.

| How it showed | Cause |
| --- | --- |
| With three graph nodes of which one was dead, the log was never trimmed | Only graph nodes could take a copy, and trimming needs three disks |
| Two of five nodes died, and the rebuild filled the disks of the other three | Neither the leader nor the fetch looked at the room |

**Fix.** Each node says whether it has room for more, and stops fetching when it has not. The leader gives shards only to those that have,
calls off a copy that ran out of room, and lends to log-only nodes what no graph node can take. A log-only node keeps none of the checks' state, so it has no handler for any
question but those for a shard's pages, and no check asks it.

Two details keep three disks under every trim. A copy is called off only on the node's own recent word that it lacks the shard. And the leader trims nothing while a placement of its own is uncommitted,
since that may drop a copy which has become whole meanwhile. A removed graph node has not left while any copy is lent, or its replacement would seem done while only two copies could answer.

| Option | Why not |
| --- | --- |
| Trim at two disks | Losing those two loses saved events |
| Let log-only nodes keep the checks' state too | They exist so that no such work runs beside the log |
| Only pause the fetch | The move would never end, and the node could not get ready after a restart |
| Work out beforehand whether a shard fits | Nobody knows one shard's bytes in RocksDB, and other programs share disks. The margin would be needed anyway |

If fewer than three disks have room for a shard, no cure exists: the log is its third copy, and ingest refuses once that fills the disks.

**Tests.** `LostNodesTest.aLostCopyDoesNotPinTheLogWhenNoGraphNodeIsSpare` and `RoomForCopiesTest`, where one story empties both remaining graph disks after a trim.

**Cost.** One more field in a node's status. A log-only node with lent copies writes them beside the log, and a rebuild that fits only in part may take up to half of its room.
A graph node over nine tenths full takes no copies, so a removal can wait for room.
