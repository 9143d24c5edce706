# Certificates passed their check and failed in use

**Found by** an independent tester (a model) of sites and certificates.

**How it showed.** A chain file with the root before the intermediate, or with a repeat, ended all five nodes within 10 s. Certificates that gave an IP address as a DNS name were taken, and after the next short cut no node was ready.
`certificates check` had called both good.

**Cause.** The check had its own idea of a good file. The TLS library wants a chain in order, and threw only after the new identity was adopted. Names were compared as text, whatever their kind.

**Fix.** The chain is put in order, without repeats and strangers. The check builds the very contexts that the node will use, and lets the node dial itself in memory, under its own host. The comparison of names is gone.

**Tests.** `MutualTlsTest.aChainOutOfOrderWithRepeatsAndStrangersServes` and `CredentialsTest.soIsANameThatOnlyLooksLikeTheHost`. Both fail without the fix.

**Cost.** One handshake at each start and change of files, and one a second while changed files fail it.
