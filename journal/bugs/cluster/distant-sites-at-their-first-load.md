# Two faults that a halved load had hidden

**Found by** a reviewer (a model) of the tests' history: the load and the lines of `DistantSitesTest` had been halved inside a fix, with no reason given. With both put back, 2 of its 22 runs failed.

| What failed | Cause | Fix |
| --- | --- | --- |
| A node that returned was ready while its writer was 1,185 entries behind | A writer's lag is the age of its oldest waiting entry. All had arrived in the last 27 ms, and the limit is 30 | The writer must also have reached the entry at which the node got back in touch |
| The lead moved while a third site was cut off | The way to another site is held against no member, and was taken from the least round trip to any far one. A silent member's figure stood still from before the lines had slowed, so the leader seemed 8 ms worse than a member nearby | Only members that answer count |

**Test.** `DistantSitesTest`, at 1,000 transfers a second again.

**Cost.** None to a node.
