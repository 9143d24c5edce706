# `--skip-state` dropped sound rows by their free text

**Found by** an independent tester (a model) of the clients. [Our own fix](a-meaning-under-an-unknown-name.md) caused it, and no release had it.

**How it showed.** With `--skip-state cancelled`, a row with `status=completed` whose payer had written "Cancelled" was left out, with exit status 0. A ring through it was approved.

**Cause.** Such a word made any unknown column a state for that row, and the option applied to every state.

**Fix.** Beside the row's own state, a word in an unknown column counts for nothing, also in JSON. In a row with no state it refuses the row, and leaves it out only if the option names that column.

**Tests.** `MeaningsTest.aMemoIsNoStateBesideTheRowsOwn` and `whatMayBeAMemoLeavesNoRowOutUnreported`, which both failed before. `alsoUnderAnUnknownName` now names its column.

**Cost.** `status=completed` beside `Durum=reversed` is a leg, as in 0.2.0.
