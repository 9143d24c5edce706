# A release paid a transfer that a new alert had just cited

**Found by** two independent testers (models), one with a recorder of clients' requests under faults and one of the controls on casework.
With no fault, 9 of 60 legs were released 20 to 51 ms after the alert of their ring. Behind a cut of one second it was 99 of 162. *Release all clean*, second approvals and expiry did the same.

**Cause.** Objections are read first, and the release is then saved on a precondition. That knew only of events, and an alert is none: it has a number, and no position.
[The journal had called this closed](legs-of-an-open-case-were-clean.md), but no commit had the cure.

| Design | Verdict |
| --- | --- |
| Fail if any strong alert has come since the read | At 100 a second nothing would ever be released |
| Treat an alert as a write at the last position | A second try reads at that same position, and fails for ever on an idle cluster |
| A fixed table from an id's hash to its last alert | A batch of 1,000 releases would nearly always collide |
| The ledger keeps hashes of what the last strong alerts cite, and of their cases | Built |

**Fix.** From format 5 on, a precondition names the last alert that was read, and each transfer's open and closed cases. `RecentAlerts` fails it if a later strong alert is the transfer's own, cites it in
a further case, or opens one of its closed cases again. An alert in a case that was read as open changes nothing, or a busy mule's case could keep its own steps from being rejected.
Opening a weak case and *Reopen* are events, and were covered before. Bulk actions and expiry judge a failed batch again in halves, so that a few cited transfers hold up no others.

Under format 4 the log cannot judge this, since nodes of 0.2.0 apply it too. The node checks as each offer leaves, and gives the offer three trips to live instead of 3 s. The race is then narrow, but open until `upgrade --finish`.

**Cost.** Every node unpacks each strong alert and works out its case. That was not timed. The ledger and its checkpoints hold a minute of such alerts, and 32,768 at most.

On five nodes that shared six cores, *Release all clean* ran over 2,000 timeouts beside 118 strong alerts a second, of which 20 cited those very timeouts. In that one run, its two calls took 1.3 s each.
They released 1,929, and none after its alert.

**Tests.** `StandingsTest.aReleaseThatWasReadBeforeAnAlertCitedItsTransferNoLongerHolds`, which was marked as a known bug. `RecentAlertsTest` has each rule, the bound and the change of format, and `HalvingTest` the batches.
