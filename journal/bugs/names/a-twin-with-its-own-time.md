# A second payment under one `TxId` got `ACCP` if only the first had its own time

**Found by** an independent tester (a model) of clients and connectors, on real nodes. Two equal payments of a pacs.008 had one `TxId`, and the first an `AccptncDtTm` 4 ms after `CreDtTm`.
Both got 200, and one was saved. So did one UETR with two `TxId`s.

**Cause.** [`Twins`](a-mark-for-no-resend.md) grouped payments by their time as written. But one with no time of its own matches a stretch of times, which may include another group's.

**Fix.**

- The resend key says whether a payment has its own time. That depends on no neighbour, so it holds in any order, and for the second one sent alone.
- For a first transfer with no key, each payment claims the stretch of times that it would match. One that overlaps an earlier claim gets `resend_match: key`.
- Transactions under one UETR count as twins if their `TxId`s differ. Exact copies stay one payment, as a UETR names one.
- A transaction with no id has a key too, since a neighbour's `TxId` can spell its `MsgId:2`.

| Option, weighed and not built | Why not |
| --- | --- |
| The tester's: count each earlier transaction that this one repeats | It misses the order in which the own time comes second, and makes a saved payment's key depend on its neighbours |
| Put the `TxId` into a UETR's key | A resend in a later message may have a new `TxId`, and earlier releases gave it its row |

**Tests.** `TwinsTest`. For 3,000 seeded mixes of ids and times, no saved transfer, with or without its key, answers two payments. Each gets its own saved copy in the whole message, and the first of an id also alone.
Before the fix seed 3 failed. On five real nodes the tester's script now gives 200 and 409.

**Cost.** A transaction with no id is parsed twice and held by the reader, and takes a SHA-256 and nine stored bytes. That was not measured. A resend that drops its `AccptncDtTm` gets 409.
If an earlier release saved the later of two overlapping payments, the earlier one gets that row. The second `TxId` of a UETR, sent alone, passes for a resend of the first.
