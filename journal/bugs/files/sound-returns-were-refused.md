# Returns with a reference, a date or an exponent were refused

**Found by** an independent tester (a model) of payments. [Our own fix](an-outcome-undid-a-payment-that-stands.md) caused it, and no release had it.

**How it showed.** A return with an `amount` got 400 for `"reference":"INV2027"`, `"date":"09.01.2027"` or `"exponent":2`.

**Cause.** Any unknown field that looked like a number was taken for the returned part, whatever the `amount` was.

**Fix.** Another field can hold the part only if `amount` repeats the transfer's. So `ReturnFields` names a field that could, and `OutcomeRules` refuses only a return of the whole for it. A date, a zero, the amount itself and a larger number cannot be a part. The parser judges an exponent already, and `reference` is now a known field.

**Tests.** `FollowUpsIT.aFieldThatCannotBeThePartRefusesNoReturn`, which failed before. `aPartUnderAnyOtherNameIsNotBookedAsTheWhole` now expects 409 and not 400 beside a whole `amount`, since that refusal depends on the transfer. It also shows that `"partial":true` with no `amount` gets 400, which the first fix had cured.

**Turned down.** Telling a reference from an amount by its form: `Ksh300` and `INV2027` look alike.

**Cost.** A return of the whole with `"fee":2` is still refused. Only a list of words could tell that from `"refund":2`.
