# A transfer beside an import got no alert until some other event was saved

**Found by** an independent tester (a model) of the checks' answers, in 3 of 3 rounds. The last live transfers during an import timed out, and 12 s later their ring alerts were still owed on an idle cluster.

**Cause.** During an import the mule filter puts off the reads of its outer levels for up to 64 notices, as "reads that can wait". But a check does wait for them, and an idle cluster makes no notice.

**Fix.** A check that pauses for the filter ends the putting off (`Filters.hurry`). No timer is needed, since nothing but a check waits for those levels, and each of its pauses calls again.
Dropping the putting off was the other option. It would have cost every import a packet to most nodes for each notice.

**Test.** `BesideAnImportTest`. Its first form stalled the writers to put a chunk and a transfer under one notice, and passed without the fix. It now tries twelve delays between the two.
On real nodes, 108 rings in 8 imports all had their alerts.

**Cost.** One volatile read for each pause. Live transfers beside an import make the filter read as often as it does without one.
