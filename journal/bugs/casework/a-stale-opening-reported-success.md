# A stale *Open a case* reported success

**Found by** an independent tester (a model) of the console.

**How it showed.** It dropped its reason, and left closed the case that a colleague had closed.

**Cause.** An alert that had a case was answered with that, whatever had become of it.

**Fix.** If the case is open, the reason becomes a note on it. If it is closed, the call gets 409. A resend still gets 200.

**Test.** `WarningsIT.openingACaseThatExistsKeepsItsReasonOrIsRefused`.

**Cost.** None.
