# The answer to `take` vouched for a release that its author had not seen

**Found by** an independent tester (a model) of changes that get no answer, by reading, and then shown on real nodes.

**How it shows.** Ana reads a case, Ben releases one of its transfers, and Ana takes the case. If she sends the `seen` of that answer with a bulk rejection, it is saved for the rest, and she is not told of the release.
With the `seen` that she had read, she would have been.

**Cause.** One number stands for two views. `take` is checked against the case's actions alone, but its answer moves `seen` past everything before it. A bulk action is also checked against the resolutions of the case's transfers.

**Fix.** After saving any action on a case, the node reads the case. The answer's `seen` moves on only if no colleague resolved one of its transfers between the author's view and the action.
Otherwise it stays, and the bulk action names the release. A closing without `read_at` had the same fault.

| Other design | Why not |
| --- | --- |
| Check `take` against resolutions too | A case's `seen` is its last action, so an older release would refuse it for good |
| Put the old view in the answer as `read_at` | A program must then pass on two fields |
| Let the bulk action go back from the author's own action to that action's `seen` | On an idle cluster a fresh `read_at` is the same number, and could never act |
| Look in the feed of resolutions, as the bulk action does | A case with no action has `seen` 0, so each `take` from the queue would read the whole feed |

**Tests.** `StaleViewsIT.takingACaseVouchesForNoReleaseThatItsAuthorHasNotSeen` and `theViewInTheAnswerMovesOnOnlyPastReleasesThatWereRead`, on real nodes.

**Cost.** One more read of the case, of up to 500 alerts, for an action with `seen`. Where `seen` stays, as it always does in a larger case, a `put_back` or `reopen` with it gets 409 until the case is read again.
