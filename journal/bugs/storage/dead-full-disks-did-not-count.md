# Disks that filled one after another ended three nodes

**Found by** an independent tester (a model) of the operator's tools, on real nodes with small file systems.

**How it showed.** Two disks of five were nearly full. The other nodes went on saving, as they should, until those two ended. When a third disk was nearly full, they still went on, and the cluster was down.

**Cause.** All nodes refuse once three have no room, but only nodes that answered were counted.

**Fix.** Beside a nearly full disk, every member that is down and still has a seat or a shard counts too, whatever it died of. Remembering the dead nodes' last word would not outlast a restart, and would miss two that died of something else.

**Test.** `RoomForCopiesTest.ingestRefusesRatherThanFillTheDiskOfAThirdNode`.

**Cost.** With two nodes down and one disk nearly full the cluster refuses, where it went on for that disk's last 256 MiB. It does so even if the three share no shard.

**The tester's script** still ends the third node, since it takes all but 20 MiB of that disk at a stroke, far inside the reserve of 256 MiB. The checkpoint of what was saved before needed 30 MiB.
With 250 MiB left, all three nodes refused transfers and answered reads for the 80 s that were watched. Whether one checkpoint can outgrow the reserve, at a high rate on a large heap, was not tried.
