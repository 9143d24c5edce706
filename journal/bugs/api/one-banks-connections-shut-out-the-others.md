# One bank's connections shut out the others

**Found by** an independent tester (a model) who followed the journal's leads.

**How it showed.** A bank's client left 1,024 connections open, all that a node with 2,048 files takes. The node then closed every new one: another bank's, the admin's and those to `/healthz`. Revoking the token did not help.

**Cause.** `Doorway` kept any connection that had once shown a good token, with no count by name.

**Fix.** Such connections get seven eighths of the places, so that a newcomer always has room to show its token. When one does so at that bound, the name with most connections loses one (`KnownCallers`), and those in use are spared first.
Making room when a connection is accepted would have let callers with no token close a bank's. A revoked token's connections need no rule of their own.

**Tests.** `LeakedConnectionsTest`.

**Cost.** 17,500 connections with a token to a node, where there were 20,000. Each request writes one flag, which was not measured. A request on a connection that is closed must be sent again.
