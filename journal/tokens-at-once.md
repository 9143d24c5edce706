# Tokens that start and stop on all nodes at once

**Problem.** Tokens are events in the log, and each node follows the log at its own pace. A token made on one node may be
used on another a millisecond later, and a revoked one must stop. Asking the cluster for every request would put a
barrier through the log in front of every transfer.

**Choice.** A node trusts its own ledger when that knows the token, and the rare cases pay:

- **A miss** asks the cluster before it answers 401. Misses share a query, one at a time, so a flood of bad tokens costs
  one barrier for each round trip. A miss never joins a query that is already running, which may be older than its token.
- **A revocation** answers only when every member reports a notice at or past its position, or after 2 s.
- **A read** checks the token again before it is sent. The query has then brought the node up to date, or failed.
  We first took that for true of every read. A decided row is found without the log, so a node that is not ready refuses it.
- **A slow upload** is checked again when its body ends.

**The gap.** At first that was all. A node that was frozen through a revocation could accept the old token in the moment after it woke,
because only its next tick noticed that it was out of touch. Leases had been turned down, since they tie an answer to clock rates.

It turned out that there already was one. A node counts as in touch for 1.5 s after it sent a barrier that came back. So a token is now
checked against that at each use, which costs one read of the clock, and a revocation waits 2 s for any member that it has not heard
from. A clock would have to run a quarter slow, or stop with a paused machine, to reopen the gap. The price is that a node which is cut
off shows its status only to the first admin token.

## Replacing the first admin token

That token's hash is in `cluster.json`, and at first nothing could take it back.

| Option | Verdict |
| --- | --- |
| Revoke it through the log, like the others | `status` and `nodes lost` would then have no token that works while the log is down, which is when they are needed |
| Keep its successor in the log | Whoever had stolen it could replace it first, and lock the operator out |
| Write a new hash to `cluster.json`, and restart | Between the two, the folder's token would work on no node |
| **The same, with nodes reading the file each second** | Chosen. Whoever controls the folder controls the cluster, as with its certificates |

Only the last was built. The price is that on many machines the old token works on each until the file is copied there.
