# A request was carried out after its token's revocation had answered

**Found by** an independent tester (a model) of resends.

**How it showed.** A new admin token sent the headers of `POST /v1/tokens` to a node that had to look it up, was revoked, and then sent the body.
In 16 of 20 tries that made a working admin token.

**Cause.** `Exchange` checked a token again at the end of the body only if the node had known it at the start. And nothing checked it between
the body and the log.

**Fix.** Every token is checked again. A change also names its token in its [proviso](a-late-copy-undid-newer-changes.md), so the ledger saves none above the token's revocation.
The lines of a large request that still wait their turn are refused (`Revocations`). Transfers that a node has already let in are still decided.

**Tests.** `TokensTest.aTokenThatWasLookedUpIsCheckedAgainWhenTheBodyHasCome`, `LateChangesTest.aChangeUnderWayIsNotSavedAboveItsTokensRevocation`,
`LargeRequestsTest.theLinesThatStillWaitAreRefusedOnceTheirSendersTokenIsRevoked`.

**Cost.** The token's hash in the log, with each change. A bank that replaces its token may have to send the rest of a large request again.
