# The end of an identifier's exemption timed out every bank

**Found by** the developer (a model) of [the same fix for links](a-mule-was-given-a-wide-identifier.md), by reading.

**How it showed.** If a mule held a wide identifier that ceased to be exempt, all checks waited while the nodes read its holders.

**Cause.** Only flags, rows and identifiers were read ahead. A shard lists no holders of an exempt identifier.

**Fix.** That request now waits for the reading too. Nodes ask for the holders over a span that begins before the exemption, which needs no new message, and follow new holders from then on.
A node that was not prepared reads them when the exemption ends, as before.

**Cost.** The request takes up to 15 s. Former holders enter the filter too, and stay until it is built anew.

**Not closed.** Checks still wait if the reading takes over 15 s, which `neighboursThatAreReadLateTimeOutNobody` shows. They would otherwise have to clear a payee without knowing the mule's neighbours, or the mule would stay unflagged.

**Tests.** `FlaggedHubsTest.norDoesTheEndOfItsIdentifiersExemption` and `LiftedExemptionTest`. The worlds of `MuleOracleTest` now prepare such ends too.
