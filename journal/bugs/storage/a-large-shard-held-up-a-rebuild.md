# One large shard could hold up a rebuild for good

**Found by** an independent tester (a model) of fixes to the nodes, as a lead. It was shown on the real placement code with made-up nodes, and not on processes.

**How it showed.** A lost shard fitted on only one of the nodes. It went back and forth between two others, if each try outlasted the pause after the last. A node with room for one more shard was offered the large one every time, so one that fitted stayed on two disks.

**Cause.** A node judges its room by its average shard. The leader chose shards by number and nodes by load, and forgot what had been called off.

**Fix.** The leader remembers that until the shard has moved (`CallOffs`). Such a shard comes after the others, and goes to the node that has not tried it for longest. Evening out uses the same order.

**A second fix.** Evening out still chose the giver first, and then its shard. If none of the fullest nodes' shards fitted, a new node stayed below its share. It now chooses among all givers' shards, those that were called off last.
With no call-off its choices are as before. `LargeShardsTest.orNoneOfTheFirst` fails without it.

**Test.** `LargeShardsTest`.

**Cost.** A new leader tries each node once more. A node's room now counts before the usual spread over sites when a copy was called off, though never before the rule of two copies at most.
