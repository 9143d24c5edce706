# An unknown country refused a payment that 0.2.0 took

**Found by** a reviewer (a model) of the [fix for English names](english-names-of-countries-were-refused.md).

**How it showed.** A `beneficiary_country` of `UAE` or `{"alpha2":"AE"}` got 400, though 0.2.0's manual says that such fields are ignored. And a node's first country name took about 60 ms of that transfer's deadline.

**Cause.** We refused what we could not read. But a country is optional, and a refused payment gets no check at all. The names were loaded at their first use, through an internal class of ICU4J.

**Fix.** An unknown value is ignored again, and an object's `alpha2` or `name` is read. Only two known countries that differ still get 400.
A copy of CLDR's file, of 10 KB, replaces ICU4J's 15 MB. The JDK's names alone lack "Russian Federation" and "Turkey". The warm-up loads them before the node serves.

**Tests.** `anUnknownValueStopsNoPayment` and `thePayeesCountryIsReadUnderAnotherName` in `InferencesTest`, and `FirstCountryTest`, failed before. On five real nodes, the first transfer with a name took 34 ms, and the one before it 33.

**Cost.** A chain to `Persien` is approved unless the payee's account shows the country, as in 0.2.0. `aNameInAnotherLanguageIsRead` is expected to fail.
An unread `beneficiary_country_name` now stops a CSV file, as `beneficiary_country` does.
