# One precondition

## The problem

A change with no `Ringwatch-Position` undid a newer one if a proxy delivered it late. It was the only known loss of data, and
[its entry](bug-a-change-held-up-in-the-network.md) called it incurable: the node sees the same bytes from a late copy as from a new request.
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
a value that the flag was given and has lost, which is what a late second copy looks like. A first copy that is held up, and has no view, still counts as of its arrival.

## Cost

A change of reference data reads its shards first, in place of the barrier that went before it. So it is refused while no copy of its shard answers. Rules and the retention need no shard.
Without the header, a row that repeats the value in force steps over all of its thing's versions. The Java client makes one more call for a change. None of this was timed.

## Tests

`ChangesIT` on real nodes, `ChangesUnderFaultsTest` and `LateChangesTest` in the simulator, `PreconditionsTest`, `PositionHeaderTest` and `ChangePositionsTest`. `ReleasedProvisosTest` holds old logs to their meaning.
