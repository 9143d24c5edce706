# With two links cut, nobody took a dead node's checks over

**Found by** an independent tester (a model) of the core, on nine real nodes. One node without a seat lost its links to two others, and all stayed ready. A fourth was killed while it checked 3,000 transfers that closed rings.
33 had no alert 30 s later. They came within 5 s of the links' return.

**Cause.** A lost check is run by the first three nodes in a line that its position names. Each node worked the line out as the position modulo the number of nodes that it heard. With the cut they heard eight, seven or six,
and for some positions every node found itself fourth or later, for good. The class's comment said that no agreement on who is alive was needed. That was true of safety, and we had taken it for progress too.
It takes seven graph nodes or more, and most of the simulator's runs have five.

**Fix.** `Line` orders all holders of the placement, which every node knows alike, and only then skips those that this node does not hear. The first one that is up has nobody before it in any view.
Nodes that it cannot hear only make it run a check that another runs too, which is safe.

| Option | Why not |
| --- | --- |
| Let the old line go on beyond three | The alert comes a second later for each rank, so after the 5 s |
| Plain rotation, skipping the dead | A dead node's whole share falls on the next: 40 percent of a backlog at five nodes, against 25 |
| Any node takes what is 4 s old | A backlog would be run by all nodes at once |

**The same mistake elsewhere.** No other duty is dealt out by a count of the nodes that are heard. Turns at upkeep follow the placement, and a choice of helper or source needs no agreement.

**Tests.** `DeadlinesTest.allOfADeadOwnersChecksAreTakenOverThoughTheOthersDisagreeOnWhoIsUp` failed on all its three seeds before. `LineTest` holds the order and the even shares.

**Cost.** Nothing on a transfer's path: the line is only worked out for checks that are a second late. With all nodes up, the first in line is the same as before.
