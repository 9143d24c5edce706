# The answer to `take` vouches for a release that its author has not seen

**Found by** an independent tester (a model) of changes that get no answer, by reading, and then shown on real nodes. **Open.**

**How it shows.** Ana reads a case, Ben releases one of its transfers, and Ana takes the case. If she sends the `seen` of that answer with a bulk rejection, it is saved for the rest, and she is not told of the release.
With the `seen` that she had read, she would have been.

**Cause.** One number stands for two views. `take` is checked against the case's actions alone, but its answer moves `seen` past everything before it. A bulk action is also checked against the resolutions of the case's transfers.

**Options,** none of them tried:

| Option | Trouble |
| --- | --- |
| Leave `seen` where it was | Her own `take` then refuses some of her next actions |
| Check `take` against resolutions too | A case's `seen` is its last action, so an older release would refuse it for good |
| Put the old view in the answer as `read_at`, which the console already sends | A program must then pass on two fields |

**Test.** `CaseworkIT.takingACaseVouchesForNoReleaseThatItsAuthorHasNotSeen`, which is expected to fail.
