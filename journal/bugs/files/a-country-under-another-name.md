# JSON's `beneficiary_country` was ignored

**Found by** the developer (a model) who [mended it for CSV](credits-tests-and-countries-were-ignored.md).

**How it showed.** In a test, a transfer with `"beneficiary_country":"IR"` was submitted with no country, so no check could see a high-risk one.

**Cause.** Only the CSV reader knew such names.

**Fix.** Its pattern became two kinds of `Qualifier`, which both readers use. A node reads such a field if `payee_country` is absent. The JDK gave the longer codes and the English names, which were [too few](english-names-of-countries-were-refused.md).
A resend matches a first copy that was saved with no country, as 0.2.0 saved it. The field is read only from format 5, since a node of 0.2.0 would give the resend 409.

**Tests.** The three on countries in `InferencesTest`. Two failed before, and the third guards the resend.

**Cost.** A client whose fields name two countries gets 400 until it sends `payee_country`. A copy that only adds such a field passes for a resend, as it did before.
