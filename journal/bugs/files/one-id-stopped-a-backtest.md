# One UUID in another letter case stopped `backtest --fraud`

**Found by** an independent tester (a model) of clients. No release had it.

**How it showed.** The command ended with a node's 409, and gave no line number and no report.

**Cause.** [Such an id now gets 409](../names/an-acknowledged-uetr-got-404.md) where it got 404, and the command did not expect that.

**Fix.** It reports the line as one that names no saved transfer. A repeated `import` made the same assumption when it looks up stored history, and has the same change, with no test of its own.

**Test.** `FollowUpsIT.aListOfFraudGoesOnPastAUuidInAnotherLetterCase`, which failed before.
