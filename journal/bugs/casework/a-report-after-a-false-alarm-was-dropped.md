# A new report after a false alarm got 200 and was dropped

**Found by** an independent tester (a model) of the record of requests, on real nodes.

**How it showed.** A reporter whose first report had been dismissed came back with proof. Nothing was saved, and the next payment was approved.

**Cause.** Any earlier report of that transfer by that name made it a resend.

**Fix.** A new `why` is a new report, up to 20 for a name and a transfer. The first fix saved it only after a false alarm. A model of casework then showed one that was dropped before the verdict, and counted as new when it was resent after it. The same report keeps its verdict, and its answer says `"stands":false`. One name can now have two reports in a case of their own, where the newer hid a confirmed older one from the check. So the check looks below such a case's confirmation too.

**Test.** `WarningsIT.aDismissedReportSaysSoWhenItIsSentAgainAndCountsAnewWithAnotherReason`, and `PartiesTest.aNewReportHidesNoConfirmedOneOnceTheFalseAlarmBetweenThemIsUndone`.

**Cost.** One more round for a payee whose confirmed case has a later report. The new report raises no second alert, so its case opens again only with the next payment.
