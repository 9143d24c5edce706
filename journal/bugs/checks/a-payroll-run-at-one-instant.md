# A payroll run whose payments share one time stalled everybody's checks

**Found by** an independent tester (a model) of the checks' answers. A hub had two million payments with the same `time`, as a batch file has them. Five payments a second
to it timed out 85 of 100 transfers between strangers. At 2.2 million, nodes closed their connections over frames of 70 MB, and ring alerts took 57 s or had not come.

**Cause.** A slice's cursor was a time alone, so a slice had to take every edge of its last time. A first probe for 32 edges got two million.

**Fix.** A cut is a time and a ref (`Edges.Cut`). Runs and blocks already order one time's edges by ref, so no stored byte changed. The slicer merges by that order and resumes inside a tie by a binary search.
Trails, regions, the recent legs of a head start, the scans for dead ends and a hub's pages all carry the cut. Separately, a reply that would overfill a frame is sent with fewer answers, and the rest are asked again.

| Option | Why not |
| --- | --- |
| A cap on the tie | Callers go on from the next time, so rings are missed with no sign |
| A cursor of time, amount bucket and ref | The bucket adds nothing: refs are unique in a list, and the thinned lists have no buckets |

A void edge has a high bit in its ref, which would have broken the binary search. The order uses the ref without it.

**Tests.** `HostileShapesTest.payrollRunAtOneInstantCostsAStrangerLittle`, `RunEdgeStoreTest.aCrowdOfEqualTimesComesInShortSlicesThatMissNothing` (it replaces a test that demanded the whole tie),
`RouterTest.answersThatWouldOverfillOneFrameAllArrive`. `AgreementTest` and `DeadEndsTest` compare with the oracle while slices of one edge cut through ties.
The frame test first passed without the fix: a lost reply is taken apart in the end. It now fails on the oversized frame itself.
On real nodes with two million payments, all 200 transfers were approved and all 20 rings held, with their alerts within 0.1 s.

**Cost.** A probe is eight longs on the wire, where it was seven, and a slice has one more. All nodes must run the same release.
