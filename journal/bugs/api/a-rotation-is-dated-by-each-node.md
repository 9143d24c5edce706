# In format 4, each node dated a rotation for itself

**Found by** an independent tester (a model) of [the fix for the operator's clock](a-rotation-went-by-the-operators-clock.md), on real nodes.

**How it showed.** After 0.2.0's `token rotate` and a restart, a release that the old token had asked for was approved, also after `upgrade --finish`.
And a node that was paused over a rotation said of a request of the new token that it had been rotated, while the others would approve it. That fix caused the second.

**Cause.** A request of format 4 does not say which `admin.token` made it, so nodes compared times. A node took the moment at which it noticed, and kept that only in memory.

**Fix.** No approval goes by a time any more. In format 4 no node can tell, so each refuses to approve a request under the name `admin`, and says why. The first entry of format 5 ends those requests.
It goes by the name because a restore puts the folder's requests down to the token that took the backup, which is the same mistake. From format 5, a rotation's event ends requests by their token's id.

| Option | Why not |
| --- | --- |
| Store the moment | A node that was down over the rotation has none |
| Refuse only requests from before the node's start, or before it noticed | A host that gets `cluster.json` later goes on taking requests of the old token, and the other nodes would approve them |
| End the requests whose entry names no token, also in a restore | Built first. But a backup of format 4 must give the ledger that 0.2.0 makes of it |

**Cost.** Sound requests of `admin.token` are refused too, from the upgrade of the nodes until `--finish`, and those in a backup of 0.2.0 cannot be approved after a restore.
Another admin can ask, and `admin.token` can approve. `token create` and `provider set` have no other token, so they need the API meanwhile. Nodes of 0.2.0 still approve any request.

**Tests.** `FolderRequestsTest`, whose three stories fail without the fix. On real nodes, after 0.2.0's rotation, the old token's releases got 200 before and get 409 now, on both sides of `--finish`.
That class replaces two tests of how a node dates a rotation, and the cases of format 4 in `OperationsTest.aRotationEndsJustTheOldTokensRequestsWhateverTimeItsCommandWrote`.
