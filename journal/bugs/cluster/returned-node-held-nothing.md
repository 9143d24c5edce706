# A graph node that returned after a loan was ready with no shards

**Found by** an independent tester (a model) of disks and recovery, on real nodes, in the [fix that lends copies](../storage/no-room-for-a-third-copy.md).

**How it showed.** One of three graph nodes was away until its copies were lent. It came back, deleted its 60 shards and was ready. With 450 MiB free it never got them back.
`fewest_copies` said 3, and with the other two down 20 of 20 transfers timed out.

**Cause.** A loan ended like any move, by taking the lost node off the shard's list, although a lent copy answers no check.

**Fix.** A list always has three graph nodes. None leaves it while a copy is lent, and none is called off for want of room unless three others stay. So a node that returns
catches up or fetches as for any shard of its own, and is unready until then. The gauges of copies count only graph nodes, and a shard with a lent copy does not count as moving.

**Test.** `RoomForCopiesTest.aGraphNodeThatReturnsAfterALoanIsReadyOnlyWithItsShards`.

**Cost.** Such a node takes longer to get ready. `shards_moving` does not show the copying to a log-only node.
