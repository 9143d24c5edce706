# One account of the heap

## The problem

A review (by a model) added up the bounds on a heap of 1 GiB, and got about 1.4 GiB. Requests and hard searches each had a quarter of the heap outside `HeapBudget`.
A third mule filter and all of a backtest were outside it too. The stores were counted as on the least heap, although they grow with it.

A replaced filter also went on following a flagged hub's new payers for 2,000 notices. We took that for a cause of refusals only. In the run below it ended three of five nodes.

## The options

Only the last was built. The other figures are arithmetic.

| Option | Verdict |
| --- | --- |
| A fixed share for each holder | At 384 MiB there are 189 MiB to share, and the bounds of requests (128), searches (96) and the mule check (100) come to 324. Each would shrink for good, for a meeting that is rare |
| Refuse by the heap's measured use alone | That guard stays. But it sees garbage too, acts after a second, and stops only new transfers |
| Room for one filter, and a second only if it fits | Filters could be half as large again, but a full one beside a full table could never be replaced without stopping the checks |
| Drop a replaced filter as soon as the newer is complete | A late check below the new floor would have a whole filter built |
| A fixed reservation for a backtest | It would push out live hubs for bytes that it mostly never uses, and live filters may grow after it is granted |
| One account, with an order of giving way | Chosen |

## The design

[A later entry](figures-of-the-manual.md#the-heaps-account) has the sizes and the order. What cannot give way is bounded so that it fits: the table, two filters and one lease at each level of hard searches.

Three rules bound the filters. There are at most two. The older follows no events once the newer is complete, as it then serves only earlier positions.
And when hubs gain payers faster than a filter is built, the outgrown one goes as soon as the room is used up, and checks wait.

## What we measured

Five real nodes of 384 MiB shared six cores of a busy machine, with one run each. 120 mules were flagged, and 5 million transfers to them imported. Then 350 transfers were sent one at a time, half of them to a mule's payer.

| | Before | After |
| --- | --- | --- |
| The import | Stopped at 3.4 million, at 37,000 a second | Ended in 139 s, at 36,000 a second |
| Nodes | Three ended with `OutOfMemoryError` | None ended |
| Live heap after it | 275 and 305 MiB | 182 to 246 MiB |
| The 350 transfers | None was taken | 274 right, 76 timed out, none refused |

The timeouts are probably checks that waited for the last filter to be built. We did not record their order.

In another run at 384 MiB, 1,000 mules of 600 payers each filled the filter, and all five nodes took steps of a backtest for 45 s.
Live heaps went from 164–184 to 192–206 MiB, and all 350 live transfers beside it were right and in time. No step was refused, so only the simulator has shown that refusal.

In one process, with 300,000 bytes of room, a hub's 20,000 new payers took the filters to 956,238 bytes before. They now stay within the room.

**Tests.** `FilterRoomTest` has one for each of the three rules. `BudgetTest`, `HubRoomTest`, `HardSearchesTest` and `BacktestTest` have one for each holder, and `HeapBudgetTest` the sum.
`MuleOracleTest` fails if the older filter stops following too early. The first test of the leases passed without its fix, since its searches fitted anyway, and was tightened.

## Cost

The table and a filter are full sooner: at 63 MiB of entries in place of 121 on a heap of 1 GiB, and at 281 in place of 427 on 3 GiB. The full size needs under 400 for both together, and its node of 4 GiB gives each 436.
A stored filter that no longer fits is built anew at the start.

## Left

- Sketches, flags and a mule's linked accounts enter whatever their size. They are counted, so the others give way, but nothing stops them.
- Connections without a token, provers, and searches that are not yet hard have bounds of their own outside the account.
- A search that waits for its turn keeps a dropped filter alive.
- The bytes of a lease and of an idle node are estimates. Nobody has filled all holders at once on a real node.
