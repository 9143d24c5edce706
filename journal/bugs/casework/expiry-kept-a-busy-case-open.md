# Expiry kept a busy case from being closed

**Found by** an independent tester (a model) of the controls, on five real nodes with no fault.

**How it showed.** With `hold_for` of 7 s and a payment each second, ten confirmations in ten got 409, “expiry chose reject”.

**Cause.** Expiry, late checks and banks counted as colleagues, both in the standing and in the closing's precondition.

**Fix.** What the cluster does by itself is in no standing, and is no work on a case. A bank's release is none either, and its rejection stops only what lets money go. A colleague's resolution is found in the case's index, and no longer by a scan of all resolutions since, which gave up under load.

**Test.** `WarningSearchTest.whatTheClusterDoesByItselfOutdatesNoPage`.

**Cost.** None.
