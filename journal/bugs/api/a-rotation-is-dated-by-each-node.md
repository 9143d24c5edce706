# In format 4, each node dates a rotation for itself (open)

**Found by** an independent tester (a model) of [the fix for the operator's clock](a-rotation-went-by-the-operators-clock.md), on real nodes.

**How it shows.** After 0.2.0's `token rotate` and a restart, a release that the old token had asked for was approved, also after `upgrade --finish`.
And a node that was paused over a rotation refused a request of the new token. That fix caused the second.

**Cause.** A request of format 4 does not say which `admin.token` made it, so nodes compare times. A node takes the moment at which it notices, and keeps that only in memory.

**Not tried yet.** Nodes could store that moment. Or they could approve no request of the folder's token from format 4 after a start, since they cannot tell whose it is.

**Tests.** Both in `KeyringTest`, which are expected to fail.
