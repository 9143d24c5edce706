# Flagging many busy accounts ended nodes, and again at each start

**Found by** an independent tester (a model) of the heap's bounds, on five real nodes of 384 MiB with no fault. 120 accounts had 19,000 payers each, and were flagged ten at a time.
At 90 flags three nodes ended with `OutOfMemoryError`, and two ended again at each start. With 21,000 payers each, nothing went wrong.

**Cause.** A full filter left out only the levels beyond the neighbours. It kept every transfer of each mule with up to 20,000, at about 170 bytes, and nothing bounded the sum.
Two more of the kind were found by reading. A flagged hub's later neighbours took an entry each, for good. And a start read a stored filter whatever its size, also after the heap was lowered.

**Fix.** A sketch takes 3 bytes an edge and is as exact, so a filter that is short of room takes smaller mules for hubs (`MuleLegs.mostLegs`). Once it is full, that is any with over 625 edges.
Once it has half of what the table leaves, it is every further one. Legs that are asked for count before they come, since all mules of one request are planned at once.
A full filter that is half made of hubs' later neighbours is built anew. Stored files that do not fit are passed over. No format or message changes.

| Option | Why not |
| --- | --- |
| Sketch every further mule as soon as the filter is full | Each flagged hub adds to every check, and small heaps often have full filters |
| Refuse the flag | A mule would go unflagged, and its transfers can come after its flag |
| One sketch of a fixed size for all mules that find no room | It would bound a check's work too. But it needs a new kind of probe, and kept hubs would have to learn of its new keys. It was not tried |

**Tests.** `FilterRoomTest`, `FilterFilesTest.filesThatDoNotFitASmallerHeapArePassedOver`, and `MuleOracleTest.agreesWhileFiltersRunOutOfRoom` for the answers.
In the tester's case no node ended, and all 560 transfers between strangers were approved.

**Cost.** Each check looks at every flagged hub's sketch, and lists its payee's links while there is one.
At 384 MiB, on a busy machine, 10,000 mules of 200 payers each were flagged at once. Checks timed out for 25 s while they were read, and then kept up with 20 a second. We tried no higher rate.

## Still open

The import below has since been [mended](../../one-account-of-the-heap.md), and sketches are [sized differently](the-errors-of-sketches-added-up.md).

With 120 mules flagged first and 3 million transfers imported after, no node of 384 MiB ended and no answer was wrong. But heaps stayed at 270 to 330 MiB after collections, and 7 and 12 of 350 transfers were refused in two runs. A restart ended that.
With 5 million, the import had not ended when we stopped the run after 280 s, on a busy machine.

The likely cause is that a replaced filter goes on following the hubs' new payers until no check has used it for 2,000 notices. `FilterRoomTest.aFilterThatWasReplacedStopsGrowingAtOnce` showed that.
`Filters.renew` could drop an outgrown filter as soon as the newest is complete. There was no time to try that on real nodes.

Sketches, a few hundred bytes for each mule, and the accounts that share a customer or an identifier with a mule also enter whatever the size.
