# `declined` under the name of another file's column became a leg

**Found by** an independent tester (a model) of the clients.

**How it showed.** A row of `history.csv` said `declined` in an extra column `reason`, `flag` or `kind`. It was saved, and an innocent payment was held for a ring. The other way round, a mule's flag with `Reason=Suspended` was refused.

**Cause.** One list of the fields of all sorts of row, in small letters, said which columns are not [judged by their value](a-meaning-under-an-unknown-name.md).

**Fix.** A column that its file does not read can show a state under those names too. Only the `reason` of reference data cannot, in any letter case. They show no zone, since `country=EST` is Estonia.

**Tests.** Two cases of `MeaningsTest.underAnUnknownNameTheWholeValueDecides`, and `aFlagsReasonIsNoState`. All failed before.

**Cost.** A payment whose `reason` is only `refunded` needs `--ignore-column`, unless it has a state of its own.
