# Under a retention, a leg of confirmed fraud outlived its alert and could be released

**Found by** an independent tester (a model) of clients and connectors as a lead, and shown on real nodes by one of the checks. While another bank's search was owed, a ring was confirmed, and the release of a leg
got 409. One `records` later the same release got 200.

**Cause.** Transfers are forgotten by position, and a cutoff never passes an owed check. Alerts are forgotten by number, and that count runs on. So a transfer above the owed check stays for one more step than
the alert that cites it, which under a long retention is weeks. The objection was found through the alert.

**Fix.** As with rows, an alert that has left its feed stays on disk while its own transfer is kept, and so while any that it cites is. `ConfirmedLegs` reads those too, and forgets by position.

| Option | Why not |
| --- | --- |
| Hold the count of alerts back to match the position | Under load no moment has all alerts below a position and none above. A kept alert would then lose its own transfer. It also changes what a replay of old logs forgets |
| Object to every transfer whose row has left the feed | Misses a leg that was decided after the alert that cites it |
| Note the last position in each mark, and object below it | Exact, but changes the ledger in checkpoints and backups |

**A wrong guess.** It was first put aside as a window of half a second. That is its width only while no check is owed.

**Tests.** `sim.HardSearchesTest.aLegThatARetentionKeepsLongerThanItsConfirmedAlertKeepsItsObjection`. Its first version passed with the erasing unchanged, since nothing is erased while the check is owed.
The simulator's `ForgetsWhatIsDue` demanded that every forgotten alert be erased, which is the bug. It now demands that up to a shard's first alert of a kept transfer.

**What stays.** A timeout whose check runs for longer than `records` leaves the queue of timeouts, by the code. It was not run.

**Cost.** A sweep decodes each alert that it erases, and some stay on disk for one more step.
