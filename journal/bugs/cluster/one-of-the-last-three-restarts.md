# While a site is away, a restart of one of the last three members stops the log (mended with six nodes)

**Found by** a developer (a model), as a price of [the guard](../../old-disks.md).

**How it shows.** Members D and E are away with their site, and no node can take a seat. C restarts, and waits until one of them returns or both are declared lost.

**Why no rule can do better after a kill.** Take a second run, in which A and B are cut off at the moment of the kill. C, D and E elect a leader and save an event. C is put back to its disk of that moment, and D and E fall silent.
A, B and C see the same in both runs, and in the second they must wait. That takes only one old disk.

**Considered for a planned stop.** C's note could name A and B, and C pass if both confirm it. That breaks the proof for [four members after a planned stop](a-start-waits-for-a-dead-member.md#after-a-planned-stop), which needs each start to ask three.
B and C are stopped, copied and started one after the other, unheard by D and E. A, B and C save an event. B and C are put back, A is late, and D and E confirm both old notes. The event is lost. We built nothing.

**A site with three of five nodes** is a related limit. Without it two nodes are left, and an event is saved only on three disks. No placement changes that, so `init` says it.

**Fix.** [Six seats](../../six-seats.md) leave four members. With five it stays so.

**Test.** `OldDisksTest.oneOfTheLastThreeMembersRestarts`, marked as expected to fail.
