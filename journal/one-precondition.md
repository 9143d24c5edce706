# One precondition

## The problem

A change with no `Ringwatch-Position` undid a newer one if a proxy delivered it late. It was the only known loss of data, and
[its entry](bugs/api/a-change-held-up-in-the-network.md) called it incurable: the node sees the same bytes from a late copy as from a new request.
That is true, but it shows only that no rule is right in both cases. Refusing is safe in both.

The attempts to be right had grown to 14 files and 1,362 lines: three kinds of compare-and-set (`Conditions`, `Premise`, `Proviso`), a proof that the sender
was alive, and a queue for requests that spoiled each other's proof. Reading them showed three more ways to undo an unseen change, all with the header:

| Hole | Cause |
| --- | --- |
| A read's header vouched for a change that came after the read | It was the end of the log when the answer was written |
| A position from before a restore vouched for the restored cluster's changes | It was refused only until the new log had grown past it |
| The Java client overwrote a change that it had just been told of | It answered a prompt 412 by sending the same with the new position |

And a position that was over a minute old got 412 for changes of other things.

## The design

A change is judged in two steps, as a transaction in FoundationDB is.

1. The node reads the history of each thing at the end of the log, P, and leaves out what conflicts with the sender's view (`ChangeRequest`).
   The shards already keep every version of reference data for ever. For each rule and the retention the ledger keeps a value and two positions (`SettingHistory`).
2. The rest is offered with a `Precondition` that was read at P. The ledger holds it against the write sets of the last minute (`RecentWrites`). If it fails, step 1 runs again and names the conflict.

So the age of the sender's position no longer matters to the ledger. Actions and imported chunks had the same two steps already, and now use the same precondition, with the things that they read.

| Option | Why not |
| --- | --- |
| Require the header on every change | Breaks every loader that only adds rows, and those undo nothing |
| Keep each thing's last change in the ledger | At 24 bytes each, 100 million accounts take 2.4 GB in every node's heap and in each checkpoint |
| Let the shard's writer void a change, as it voids a resent transfer | Countries, mule filters and the log's tail take reference data as soon as it is saved, and would all have to wait for the notice |
| Compare with the value in force | The correction of a late change often sets the value that is in force |
| A new table, by thing, in place of the four lanes | Logs of format 3 must lapse the same batches when they are replayed, so the lanes would have stayed beside it. Now a proviso is translated, and only `Conditions` is frozen |
| A precondition for each release of a bulk, as before | Each failed one took two positions. Now one conflict has up to 1,000 transfers read again |

### Positions across a restore

| Option | Why not |
| --- | --- |
| Mark the header as cursors are marked, `812-5f3a9c1e` | The API describes it as an integer, and the released Java client fails every call whose answer has anything else |
| Begin a restored log far above the old one | Writers, notices and backups rely on positions having no gaps |
| Put five digits of the restored cluster before the position | Chosen. Two restores share a mark once in 90,000. On a restored cluster, an answer's `position` no longer serves as the header |

### What earlier releases did not record

They kept the rules' last position, and nothing of the retention's. Each setting counts as set at the latest position at which it can have been, which can cost one needless 412 or 428.
Sending the value in force is allowed even so, since it undoes nothing.

### Actions without a view

`seen` is optional, and programs clear flags without it. Refusing them all would break those. So an action with neither `seen` nor the header is refused only if it would bring back
a value that the flag was given and has lost, which is what a late second copy looks like. A first copy that was held up still counted as of its arrival, so [they were all refused later](bugs/casework/a-late-action-cleared-a-new-flag.md).

## Cost

A change of reference data reads its shards first, in place of the barrier that went before it. So it is refused while no copy of its shard answers. Rules and the retention need no shard.
Without the header, a row that repeats the value in force steps over all of its thing's versions. The Java client makes one more call for a change.

Three runs of each build, in turns, on new clusters of five nodes with heaps of 1 GiB. Nodes and clients shared six cores of a machine whose load was 44 to 68, so compare the columns only.
The import is of `generate --seed 77 --scale 0.005 --only high_risk,accounts,identifiers,flags`, and the rest is `bench/changes.py`. One node was profiled during each third run.

| | `842b30a7` | With the precondition |
| --- | --- | --- |
| 200 changes of one flag by 8 senders with the header, seconds | 1.20, 1.08, 1.08 | 1.30, 1.43, 1.34 |
| The 412s among their tries | 132, 142, 134 | 197, 207, 210 |
| One new row, median ms | 20.7, 20.6, 20.6 | 31.3, 30.9, 31.3 |
| 10,000 new rows as NDJSON, median ms | 122, 121, 108 | 260, 267, 228 |
| An import of 1.76 million rows, seconds | 40.5, 35.3, 40.4 | 53.9, 57.6, 56.3 |
| The nodes' processor seconds in it | 185, 163, 180 | 235, 252, 239 |

The newer build also had format tags and stricter checks of names, so these are not the precondition's costs alone. The slower import looked like its fault, but the profile says otherwise.
Checking names (`ImportChunk.isNormal`, with the new `Masks` and `Fillers`) rose from 501 samples to 1,525, while all of `WriteSet.of` had 94. That node's API workers went from 5.2 processor seconds to 14.1,
and its front loop, where the ledger runs, from 4.2 to 4.8. The HTTP rows were not profiled.

The code did not shrink, as the review had hoped. The commit "changes: judge every change by one precondition" adds 1,746 lines to the product and removes 1,336. That includes splitting `Exchange`,
and old logs keep `Conditions` alive.

## Tests

On real processes, a proxy held the removal of a mule flag for 3 s. Its sender gave up after 1 s, and the flag was set again. `842b30a7` answered the late removal with 200, and the flag was gone.
After an upgrade of that cluster it got 428, or 412 with the header, and the flag stayed.

The simulator's judge first failed 10 of 12 seeds by a fault of its own: it held a removal against itself. Looking for that showed a real gap. Two removals without the header, judged at the same position,
were both saved, since they give the same value. Such a batch now reads what it removes (`Thing.Removed`). With the judge mended and that cure taken out, seed 11 fails.

`ChangesIT` and `StoredChangesIT` on real nodes, `ChangesUnderFaultsTest` and `LateChangesTest` in the simulator, `PreconditionsTest`, `PositionHeaderTest` and `ChangePositionsTest`. `ReleasedProvisosTest` holds old logs to their meaning.
