# A broken value was absent

**Found by** an independent tester (a model) of what banks send, on five nodes.

**How it showed.** A time of `########` or `[object Object]` was stamped on arrival, and a ring's first leg was approved. A blank or `#VALUE!` under a declared name for `amount` returned the whole payment.

**Cause.** One test, for "names nothing", served both for names and for optional fields. `FurtherFields` dropped such values before the field's own parser saw them.

**Fix.** `NonValues.isBroken` picks errors and renderings out of the marks that we had. They are refused in every field of a transfer, in a history's `bank`, in `remove`, and in a pacs.008's times and countries, where the header's time had stood in.
A blank amount, time or currency under a declared name is judged as under its own. A resend of what an earlier release saved still gets its row.

**Tests.** `NamesTest`, `FieldNamesTest`, `MeaningsTest.aBrokenCellIsABadRow` and `Pacs008ReaderTest.noOtherTimeStandsInForABrokenOne`. `NamesTest` had asserted the bug for five marks.

**Cost.** A program that writes `NaN` or `undefined` for a missing time must leave it out.
