# A closing that was sent again without `alerts_through` counted twice, or got 409

**Found by** an independent tester (a model) of the clients, on five real nodes with no fault.

**How it showed.** With any alert between the two copies, a `confirm` with `seen` got 409, and one without was saved again, so that one `reopen` did not undo it.
A resent `false_alarm` closed a new alert that nobody had seen.

**Cause.** An absent `alerts_through` became the cluster's last alert, and that number was then compared with the first copy's.

**Fix.** If the case's last change is the same closing by the same author, the request takes that one's number, and so is its resend. That always holds if no alert is open. Otherwise it holds
if its `seen` lies below the first, or for a minute if it has none, as for a note.

**Test.** `StaleViewsIT.aClosingThatNamesNoLastAlertIsKnownAgainAfterAnotherAlert`.

**Cost.** A program that sends neither field, and closes a case again within a minute for the same reason, gets the first answer. Its `open_alert_count` says that the case is open.
