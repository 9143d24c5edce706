# Expiry of much-cited holds halted each leader in turn

**Found by** a reviewer of the design (a model), and shown by an independent tester (a model). 48 holds were each cited by 1,296 cases. Once they expired, three nodes ended with
`an entry is at most 4 MiB`, and again after a restart. *Reject all* could do the same.

**Cause.** Each sender bounded its batch by a count of items. A precondition grows with the cases that cite a transfer, and nothing measured the bytes before the log's invariant did.
Each new leader built the same batch. 800 reports of fraud with long reasons are too large as well.

**Fix.** `Misfit` is the one measure. The outbox asks it before it gives a batch its number, since a numbered batch that never arrives blocks all later ones. The sender then hears `TooLarge`.
Expiry, bulk actions and outcomes go on in halves, and any other request gets 413. A batch of a format that is not in force is refused at the same place.

The leader asks again, for nodes of 0.2.0. It puts an empty batch that lapses in the place of one that does not fit, so that sender goes on. A leader that still runs 0.2.0 still halts.

**Cost.** A batch may take 3.25 MiB. One of up to 4 MiB used to pass if its entry held little else.

**Tests.** `LargeBatchesTest`, on a simulated log that now has the real one's limit. `MisfitTest` has the batch of an old node.
