# On a small heap, payments to a hub ended every copy of its shard

**Found by** an independent tester (a model) of the core, on five real nodes with the launcher's least heap, 384 MiB, and no fault. A hub had 4 million edges and was near no mule.
After five payments to it, all three copies of its shard ended with `OutOfMemoryError`. After one, they stayed at 350 to 366 MiB and refused every bank's transfers. No data was lost.

**Cause.** The mule check keeps a hub's edges, up to 6 million whatever the heap. Dead ends, known legs, cached transfers, shared answers and the log's cache had fixed bounds too: over 1 GB together.
A chunk of entries was also just over half of a G1 region of 1 MiB, and so took a whole one. That was 88 of the hub's 243 MB.

**Fix.** `HeapBudget` gives each a share of the heap beyond 320 MiB, and its old size from 3 GiB on. The account table and a filter get at most a quarter of that rest each. Under 3 GiB a chunk is 128 KiB.
Every one of them already had an exact way to go on when full. In the tester's case no node then ended or refused, and the samples after a collection showed at most 167 MiB.

| Option | Why not |
| --- | --- |
| Scale all bounds alike, to their full size at 4 GiB | 1 GiB would keep 1.1 million edges, and scan a hub of 2 million payers for each check |
| Count the edges that `KeptEdges` selects for a filter, too | A hub could be forgotten while its selection is made, and be read again without end |

**Tests.** `SmallHeapIT.itChecksPaymentsToAHubWhoseEdgesWouldFillIt`, and `HeapBudgetTest` for the sum.

**Cost.** A hub that does not fit is scanned in the slow lane for each check. Under 3 GiB, a stored filter has four times as many files.

## The fix's own bug: a hub that would fit was not kept

**Found by** independent testers (models) of this fix. At 384 MiB, all 657 payments taken to a hub of a million payers timed out, while two thirds of the heap stood empty.
At 800 MiB, the default for five nodes on 16 GB, 742 of 750 payments to a hub of two million were refused. `f62d786` answered them all.

**Cause.** Hubs had a fixed share, and half of it was held back for growth. The shares also added up to more than heaps of 0.6 to 5 GiB.

**Fix.** The account table, the filters and the hubs share one account: the heap less the idle node, the other caches and an eighth for work. Hubs count the bytes that they really hold, and have what the others leave.
Reading stops at seven eighths of that, and a hub is forgotten past all of it. The table and a filter are bounded so that they fit the account with a filter being built.

Selected edges now count too, or ten times as many kept ones could have ended a node. The first draft had the endless reading that the table above fears: with little room, one slice crossed both lines, and the next probe found the hub forgotten.
So the probe that runs out of room now scans the hub itself.

Five real nodes on six cores of a busy machine, just restarted, took 50 payments a second to the hub for 15 s:

| Heap, payers | Before | After |
| --- | --- | --- |
| 800 MiB, 2 million | 457 of 750 timed out, and the rest were refused | 149 timed out, 144 of them in the first 3 s while the hub was read. None was refused |
| 384 MiB, 1 million | See above | 61 timed out, all in the first 2 s. None was refused. At most 178 MiB were in use after a collection |
| 1 GiB, 2 million | Not run | None timed out or was refused. Checks still owed from an earlier run had probably read the hub |

| Option | Why not |
| --- | --- |
| Put the other caches in the account too | They are under a quarter of the heap, and each would need a way to shrink |
| Let a filter be full when the account is | A stored filter tells from its size alone what it left out |
| Size the filters so that three fit | Each would lose up to 37% on heaps of 3 to 7 GiB, for a case that nobody has seen |

**Tests.** `HeapBudgetTest` for the sizes and the sum, `HubRoomTest` for giving way and for no room, and `KeptEdgesTest.selectedEdgesCountUntilTheHubIsForgotten`.

**Cost.** From about 0.5 to 6 GiB, the table and a filter are full sooner: at 121 MiB of entries in place of 171 on a heap of 1 GiB, and at 427 in place of 512 on 3 GiB. Meridian's full size needs under 400 for both together.

**Left.** A third filter, and a backtest's filter and hubs, were outside the sum until [one account of the heap](../../one-account-of-the-heap.md), which also changed these sizes. What a verdict cannot do without enters a filter whatever its size.
A part of a `KeyIndex` with over 1.5 million keys in all can still waste a region.
