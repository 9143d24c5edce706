# Opening a case from a forgotten alert made no case, and ended every export

**Found by** an independent tester (a model) of clients and connectors, on real nodes under a retention with no fault. It met the first such alert at the 17th cutoff.

**How it showed.** The analyst got 200 and a case that was 404. An exporter that was up to date then ended with status 1, at each start. Our own [cure for forgotten cases](an-opened-case-was-forgotten-with-no-410.md) caused that second part.

**Cause.** A transfer that [outlives its alerts](a-transfer-outlived-the-case-that-cited-it.md) still shows its own. The opening had no precondition, so it left the trace of a case that every reader had missed.

**Fix.** An alert below the cutoff gets 404. The opening is saved only if no cutoff since the read can have taken the alert, and otherwise is [judged again](a-second-opening-got-409.md).

**Test.** `ForgottenAlertsTest.noCaseIsOpenedFromAnAlertThatOnlyItsTransferStillShows`. It tests the two guards that the route calls, and not the route. It fails if the precondition is emptied. The tester's script now gets 404 on real nodes, and the exporter runs on.

**Cost.** None on a transfer's path.
