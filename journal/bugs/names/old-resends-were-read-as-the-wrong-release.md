# Resends of what 0.2.0 saved were read as 0.1.0 would read them

**Found by** an independent tester (a model) of the clients. Our own fixes caused it, and no release had it.

| How it showed, on an upgraded cluster | Cause | Fix |
| --- | --- | --- |
| A payment in `KWD` under a used id got the `approve` of the first, in euros | A refused row was read again with none of its qualifiers, whichever release had saved the first | It is read as the release that saved the first read it (`EarlierReadings`). Against what is saved in format 5, it stays refused |
| The resend of a saved transfer with a `timezone` and `"first_name":"BOB"` got 400 | That reading dropped the zone, which 0.2.0 had heeded | The same |
| Of 300 saved transfers with `"scheme":"CUP"`, 200 got 400 when sent again | Only 100 refused rows of a request were looked up | All are, 100 at a time. After a failed look-up the rest get 429 |

**Tests.** `OldResendsTest.soDoAnyNumberOfThemInTheirZoneButNotInAnotherCurrency`, which failed before, and `ResendsTest.whatIsRefusedTodayIsNoResendOfWhatThisReleaseSaved`.

**Cost.** On an upgraded cluster, a request with 10,000 such rows takes 100 rounds of reads.
