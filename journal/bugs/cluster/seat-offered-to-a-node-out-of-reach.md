# A node that could not be seated held up every replacement

**Found by** an independent tester (a model) of disks and recovery, on real nodes, in the [fix for seats that stand still](../storage/hung-log-volume-kept-its-seat.md).

**How it showed.** A log-only node's log port was closed, and its seat moved. Without a seat it was ready, so 2 s later it was named again. A member that died next still had its seat 90 s later.

**Cause.** Nothing checked that a node which the placement names ever gets its seat. A new spare with a closed log port did the same.

**Fix.** The leader's `SeatOffers` names another node after a minute, by preference one that still sits in the log. A node that failed to take or keep a seat comes last for five minutes, and is given none back.
Making the node unready was considered and not tried: a graph node would lose sound shards at every new offer.

**Test.** `UnreachableSeatsTest`.

**Cost.** A mended log-only node waits up to five minutes for its seat. Each new offer to one that is still cut off can delay another replacement by a minute. A new leader begins that minute again.
