# The feed of changes lacked rotations, lost nodes and resets of the clock

**Found by** a reader (a model) of the documents, which promise every change and then excepted these.

**How it showed.** None of the three left an item. And before `upgrade --finish`, a request of a rotated `admin.token` could still be approved.

**Cause.** They were no events. Two of them must work while the log is down.

**Fix.** Format 5 has the event `Operated`. A reset is saved together with its effect. Each node that hears of a rotation or a loss offers it until the ledger has it, and the ledger takes the first copy.
`token rotate` writes its time into `cluster.json`. So no restart forgets a rotation, and in format 4 a node refuses to approve what the folder's token asked for before that time.
Letting the ledger notice a new token by itself was considered and dropped: it knows no first token, since hosts may differ in it.

Going by that time alone [was wrong](a-rotation-went-by-the-operators-clock.md).

**Still open.**

- A declaration of loss waits for the log in memory only. `OperationsTest.soTheyAreIfAllNodesRestartBeforeThat` shows that. A cure needs a new file in each node's folder, and was not built. If the log still waits for that node, the new start must be told again, and that is listed.
- In format 4, a reset is not listed.
- Restoring a backup of format 4 ends its sessions with no item. Its ledger must be the one that 0.2.0 makes of it, which has forgotten them. `SessionsTest.soItHasIfTheBackupIsOfTheLastRelease` shows that.

**Tests.** `OperationsTest`, and the end of `ClocksTest.anOperatorResetsStampsThatStandAYearAheadAndThatOutlastsARestart`.
