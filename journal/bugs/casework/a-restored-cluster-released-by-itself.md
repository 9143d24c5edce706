# A restored cluster released transfers that had been rejected

**Found by** an independent tester (a model) who followed up leads. An analyst rejected three timeouts after a backup. In the second in which the restore returned, `expiry` released all three.
The analyst's token was still disabled.

**Cause.** Expiry ran as soon as a node led, and the outage counted towards `hold_for`. A restore disabled tokens and signing in, but not this.

**Fix.** Nothing expires until `on_expiry` has been set above the last restored position, with or without an archive. The ledger already knew where each rule was last set, and the cluster's settings
where the restore ended, so nothing new is stored. The restore and `GET /v1/rules` both say that expiry waits.

A cluster that an earlier release restored is left alone. Its holds have expired ever since, and an upgrade would otherwise stop that untold.

**Cost.** One more step after a restore.

**Test.** `ExpiryTest.nothingExpiresInARestoredClusterUntilTheRuleIsSetAgain`. Simulated restores now note where they ended, as real ones do.
