# With 400 sketched mules, every payment to an innocent hub timed out

**Found by** an independent tester (a model), on five real nodes of 1 GiB. 55 mules with 19,000 payers each filled the filter, and 400 more with 700 each got sketches.
A hub with 200,000 payers, near no mule, was paid ten times a second. No answer was wrong.

**Cause.** Every sketch had 3 bytes an edge, and let about one wrong key in 15,000 through. A payer is put to all sketches, so the errors added up to thousands of false leads. Each check followed them again.

**Fix.** A sketch now errs in proportion to its edges, as Monkey sizes the Bloom filters of an LSM tree. The sum then depends only on the edges of all flagged hubs together: about one key in a million for each million edges.
Small sketches get many bytes an edge, which costs little, and large ones few. A key is hashed once for all sketches, and the first word of a block turns most keys away.
The question for a sketch names its size, so no message or stored format changes.

| | Before | After |
| --- | ---: | ---: |
| Questions for one payment to a hub of 50,000 payers, beside 400 sketches, in one process | 714 | under 12 |
| The tester's case, first 100 payments | 72 timed out, 28 refused | 54 and 48 timed out |
| The next 200 | All timed out | All approved, twice |

The nodes shared six cores of a busy machine, under the default graded rules. There was one run before and two after.

| Option, not built | Why not |
| --- | --- |
| Remember refuted leads with the kept hub | Each must be read once all the same, and a refutation holds only for a range of positions |
| Keep the exact keys | 8 bytes for each of a large hub's millions, and pages of varying size need a new message |
| 8 bytes an edge for every sketch | The errors would still grow with the number of mules, and the largest sketches would grow most |
| One sieve before all sketches | It would end the cost below, but cannot be made from sketches, or grow without the keys |

**Tests.** `FilterRoomTest.hundredsOfSketchesGiveAnInnocentHubHardlyAFalseLead`, `SketchTest` for the sum, and `MuleOracleTest` for the answers.

**Cost.** By the formula, a sketch takes 11 bytes an edge at 700 edges, 7 at 20,000 and 4.4 at two million.

**Left.** The first payments to the hub wait while its 200,000 edges are put to all the sketches, about 5 s above. The code does that again whenever the set of flagged hubs changes.
