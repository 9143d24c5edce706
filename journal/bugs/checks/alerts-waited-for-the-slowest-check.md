# A transfer's alerts waited for its slowest check

**Found by** an independent tester (a model) who checked a record against the promises, at first by reading. On real nodes, a payment to a mule with a hard ring search got its `mule` alert after 15 to 30 s.

**Cause.** The log took one verdict for each transfer, when all three checks had ended. So any cheap alert waited for any hard search of the same transfer.

**Fix.** The log also takes *partial* verdicts. One raises the alerts of its reasons and leaves the check owed. The ledger keeps which reasons of an owed check have alerted, and leaves those out of every later verdict,
so any node may run all checks again, as before. A node already went through its running checks every 200 ms. There it now takes what the late ones have found, and offers that to the log itself, so a dead owner holds nothing up.

| What took a transfer's alerts to come together | Now |
| --- | --- |
| Checkpoints, backups and copies of the ledger | An owed check's optional row became one of three kinds. The first two have the old bytes, so nothing is migrated |
| Offering a lost verdict again | A partial one is offered until the ledger has its reasons |
| Casework: "it has an alert, so its checks have ended" | **That would have paid a ring**: closing the mule's case as a false alarm and releasing all, while the ring search ran. The objection `still_checking` now follows the ledger's owed checks |
| An alert has its row | After a restore, checks have no deadline. One that has run for a second and has found something now times out, and so gets its row first |
| Numbers, packs, feeds, exports, `audit`, retention, the simulator's checkers | No change. Each treats alerts one by one, and retention forgets no transfer that is owed |

**Tests.** `sim.HardSearchesTest.aMuleAlertDoesNotWaitForItsTransfersRingSearch` failed before. `aTransferWithOneAlertOfTwoIsStillBeingChecked…` and two in `LedgerTest` are new.
The usual random runs hardly ever part a transfer's checks, so `RestoringTest.transfersThatHaveSomeOfTheirAlerts…` lets them linger, through storms, retentions and a restore.
In 6 of its first 1,000 seeds the restored cluster refused or answered slowly in its first 2.3 s, while it worked off the checks that it had inherited. Without partial verdicts 8 did. The story now asks for no calm in those seconds.

On five real nodes, on an overloaded machine, with 600,000 partners at each end: the `mule` alerts came after 0.4 and 0.3 s, and the `ring` alerts after 17.9 and 8.0 s. A release in between got 409.

**Cost.** A check that ends in time gains one stored reference, and no message or byte in the log. A late one may put its evidence into the log twice. A read of standings copies the owed positions.

**Not done.** A node that takes a check over also repeats the searches whose alerts are in. Stopping those would save work, but change no answer.
