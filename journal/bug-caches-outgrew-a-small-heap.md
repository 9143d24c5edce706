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

**Cost.** None from 3 GiB on. Below it, a hub that does not fit is scanned in the slow lane for each check: over 200,000 edges at 384 MiB, and over 2.2 million at 1 GiB. A stored filter has four times as many files.

**Left.** The sum is shown to fit the least heap, without open requests and hard searches, which have their own shares. By arithmetic, on heaps from 0.6 to 5 GiB the full caches, a full table, a full filter and one being built exceed the heap together. That has not been seen.
Selected edges are bounded only through the kept ones. A part of a `KeyIndex` with over 1.5 million keys in all can still waste a region.

**The fix's own bug (open).** An independent tester (a model) of this fix paid a hub of a million payers 100 times a second, at 384 MiB. All 657 payments that were taken timed out, and from 8 s on their bank was refused, while two thirds of the heap stood empty.
The shares are fixed, and half of the hubs' share is held back for growth. The fix stays, since the old bug ended nodes. One account for all caches, from which each takes what it really uses, would mend this and the sum. It was not tried.
Both have a test in `HeapBudgetTest` that is expected to fail.
