# `token revoke` reported 404 for the token that it had revoked

**Found by** an independent tester (a model) of resends, with one node down and another paused for a second.

**Cause.** The client took every DELETE for harmless to repeat, and moved it to another node after 400 ms of silence. There the token was
gone. That 404 also skipped the wait for nodes that might still honour the token.

**Fix.** A DELETE waits for its node, as other changes do. Only the removal of a node, which answers a second copy like the first, is still repeated. The 404 now says that
the token may be revoked already, and comes only when no node can honour it. The ledger keeps no revoked tokens, so it cannot say which.

**Tests.** `DoubtTest.aRevocationThatMayHaveBeenSavedIsNotSentAgain`, `TokensTest.soDoesTheAnswerThatATokenIsRevokedAlready`.

**Cost.** A mistyped id is answered after 2 s.
