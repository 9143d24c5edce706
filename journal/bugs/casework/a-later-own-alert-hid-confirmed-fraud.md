# A later alert of its own hid confirmed fraud from a transfer

**Found by** an independent tester (a model) of the core, on real nodes with no fault. 0.2.0 has it too.

**How it showed.** Y's alert cited X, and X's own alert came to the same case just after it. The case was confirmed through Y's alert. X had no objection, and was released.

**Cause.** Citations by a transfer's own cases were dropped, since such a case's being open is no objection. So the confirmation was held only against the own alert's number.

**Fix.** It is held against those citations too.

**Test.** `StandingsTest.aLaterAlertOfItsOwnHidesNoConfirmedOneThatCitesIt`, which fails without the fix.

**Cost.** None. The citations were read already.
