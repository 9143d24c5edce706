# Requests that waited slowed every outcome, and large ones piled up

**Found by** an independent tester (a model) of the limits, on five real nodes. The developer who mended it (a model) read the rest in the code.

**How it showed.** With 3,000 releases waiting for a second approval, one bank's settlements timed out 36 percent of another bank's transfers.

**Cause.** The ledger passed over all waiting requests for each outcome, release and rejection, on every node's front loop. It did so too for each batch, to find the requests of the folder's token, and for each new request, to find its first copy. Every read of casework regrouped them all.

Requests were also bounded only by their count: 1,000 for each name, and 1,000 that had ended. A change of rules can have 400 KB. After 160 of those, the ledger would no longer fit into a message, and no empty node could have joined.

**Fix.** `RequestList` has an index for each search. It is a persistent map from PCollections, so a query takes its snapshot in constant time. From format 7, 8 MiB of one name's requests may wait, and 32 MiB in all, at 1 KiB more than its bytes for each. Of the ended ones over 16 KiB, the last eight are kept.

**Tests.** `WaitingRequestsTest`. `RecordedLogsTest` shows that old logs end the same requests in the same order.

**Cost.** One more library. About 28,000 small requests can wait, where the number had no bound.

**What stays.** A checkpoint, the revoking of a token and the standing of a case still pass over the requests, once each.
