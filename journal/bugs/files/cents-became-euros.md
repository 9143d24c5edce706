# Cents became euros

**Found by** an independent tester (a model) of what banks send, on five nodes.

**How it showed.** `12050` under `amount_cents` was saved as 12050.00 once `--column currency=ccy` was given, and the message itself advised `currency='EUR'`. A column of zones moved times under `Time (UTC)` by nine hours.

**Cause.** `OpenQuestions` took any mapped currency or zone for the answer to its question about a header. Cents were on the same list as currencies.

**Fix.** Only a fixed text answers for a currency, since a column may be that of another amount. Nothing answers for cents: the file is refused. A column of zones beside a header that names one is a question, also under its own name `time_zone`.

**Turned down.** An option that scales amounts, which would be a new kind of input.

**Tests.** `MeaningsTest.noCurrencyAnswersForCentsAndNoColumnForAnotherCurrency` and `aColumnOfZonesDoesNotMoveTimesWhoseHeaderNamesOne`.
