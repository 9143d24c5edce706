# Two bulk releases strayed from the question that they had asked

**Found by** an independent tester (a model) of clients and connectors, in Chromium on five real nodes.

***Release all clean* paid more.** It asked about "1 clean timeout, 10.00 EUR". While the analyst typed, a colleague removed a flag from the payer of another, of 900,000.00. Both were paid.
The console sent `checked_through`, which keeps out checks that end later, but not objections that end later. Now, whenever the question counted all of them, it sends their positions, and no other is released.
With 200 or more, the question says "at least", and all that are clean are released.

| Option | Why not |
| --- | --- |
| Send the count | One may become clean while another gains an objection |
| Spare those whose flags or citing cases changed since | Needs the history of confirmations that no longer stand, from every shard |

***Release all* did not say what it spared.** It asked about 32 transfers and said "Released: 2", with no word of the 30 whose checks still ran. That objection was added to the server and not to the console's list.
The list now has a type that names every objection, so the type check fails if it lacks one.

**Tests.** The stall in `ConsoleFaultsIT`, and `ConsoleIT.releasingAllCountsThoseThatAreStillBeingChecked`, which is given the server's answer.

**Cost.** Up to 200 numbers in one request.
