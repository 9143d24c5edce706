# Names and places were taken for currencies and zones

**Found by** an independent tester (a model) of the clients. [Our own fix](a-meaning-under-an-unknown-name.md) caused the refusals, and no release had them.

**How it showed.** A JSON transfer with `"first_name":"BOB"` or `"scheme":"CUP"` and no `currency` got 400, which would have stopped a client of 0.2.0. So did a local time beside `region=WEST` or `payer_iso3=EST`. Yet an unknown column with `usd` was saved as euros.

**Cause.** Under an unknown name, every code and abbreviation counted, but only in capitals.

**Fix.** There, a single value counts only if it can hardly be anything else: one of 21 major currencies in any letter case, a region or an offset. A whole CSV column of other codes still counts, as in 0.2.0.

**Tests.** New cases in `QualifiedRowsTest` and `MeaningsTest`, which failed before. `OldResendsTest` now uses `USD` as its refused value.

**Cost.** Under an unknown name, `JST` is ignored again, and in JSON so are `TRY` and `RON`.
