# A renewal cut all connections

**Found by** an independent tester (a model) of sites and certificates.

**How it showed.** The second routine renewal ended all 45 connections between five nodes, and 28 of 812 transfers timed out.

**Cause.** On new files a node checks whether it still trusts each peer, by the chain from that connection's handshake. The check included dates, and the connections had outlived those certificates.

**Fix.** `Trust.hasIssued` judges such a chain as of the day it was issued, so only a change of authorities ends a connection.

**Test.** `MutualTlsTest.aRenewalKeepsAConnectionThatHasOutlivedThePeersCertificate`, which fails without the fix.

**Cost.** None.
