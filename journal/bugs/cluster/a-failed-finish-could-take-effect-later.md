# An `upgrade --finish` that failed could take effect later

**Found by** an independent tester (a model) of the operator's tools, as a lead. Three followers are killed as the command begins. It fails, and the operator takes them back to 0.2.0.

**How it showed.** In our one run the command said only that no node answers, and the format did not rise. The rest is from reading.

**Cause.** The leader may append the entry that raises the format just as it loses its majority. That entry is committed if its log wins a later election. The manual said that a failure changes nothing.

**Fix.** No protocol can tell that outcome while the log has no majority, since whichever entry decides it may be the one in doubt. So the command tells the two failures apart.
A node refuses only after a later entry is committed, and that is final. After any other failure, the command says that the format may yet rise, and that no node may go back until `upgrade` shows it.

**Test.** `UpgradeCommandTest`.

**Cost.** None.
