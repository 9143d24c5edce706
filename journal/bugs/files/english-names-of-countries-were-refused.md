# Plain English names of countries were refused or dropped

**Found by** an independent tester (a model) of fixes to money and oversight.

**How it showed.** A `beneficiary_country` of Turkey, Hong Kong or Myanmar got 400. As `creditor.country`, Myanmar was dropped, and a chain to that high-risk country was approved.

**Cause.** The [first fix](a-country-under-another-name.md) knew only the JDK's one name for each country, such as "Myanmar (Burma)". A nested field counted only if its value was known.

**Fix.** `CountryNames` adds ISO 3166's names from a copy of iso-codes' file, and CLDR's from ICU4J. It compares their words without accents, punctuation or order. An unknown name is refused, nested or not.

**What failed.** No one source had enough. CLDR lacks "Russian Federation", iso-codes lacks "Turkey", and nv-i18n lacks "United States of America". Maven Central has no WebJar of i18n-iso-countries.

**Tests.** `aCountryHasSeveralEnglishNames` and `anUnknownNameIsRefusedEvenIfNested` in `InferencesTest` failed before. `noCountryIsTakenForAnother` guards the looser comparison.

**Cost.** ICU4J adds 15 MB to the release. `UAE`, `{"alpha2":"DE"}` and `{"name":"Iran"}` still get 400 until the client sends `payee_country`, and now do so if nested too.
