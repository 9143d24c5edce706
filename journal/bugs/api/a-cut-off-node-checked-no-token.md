# A node that was cut off answered `/v1/overview` to any token

**Found by** a reader (a model) who held the documents against each other.

**How it showed.** With three of five nodes frozen, a made-up token got 200, with the nodes that were not ready and why.

**Cause.** The overview must work while the cluster does not. Such a node cannot rule out a revocation, and so it checked nothing.

**Fix.** It holds the token against those that it last knew: known, enabled, not expired, and an analyst's or an admin's. Any other gets 503, since it may be new.

**What stays.** A token that is revoked while the node is cut off still gets that short list there. The node cannot know, and refusing all would take the overview away in every outage. `OperationsTest.aNodeThatIsCutOffHonoursNoRevokedToken` shows it, and is expected to fail.

**Test.** Two more assertions in `ConsoleFaultsIT.withThreeNodesDownTheOverviewNamesThem`.
