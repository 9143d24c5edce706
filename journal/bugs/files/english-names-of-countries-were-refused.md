# Plain English names of countries were refused or dropped

**Found by** an independent tester (a model) of fixes to money and oversight.

**How it showed.** A `beneficiary_country` of Turkey, Hong Kong or Myanmar got 400. As `creditor.country`, Myanmar was dropped, and a chain to that high-risk country was approved.

**Cause.** The [first fix](a-country-under-another-name.md) knew only the JDK's one name for each country, such as "Myanmar (Burma)". A nested field counted only if its value was known.

**Fix.** `CountryNames` adds ISO 3166's names and CLDR's, from copies of their files. It compares their words without accents, punctuation or order.

**What failed.** No one source had enough. CLDR lacks "Russian Federation", iso-codes lacks "Turkey", and nv-i18n lacks "United States of America". Maven Central has no WebJar of i18n-iso-countries.

**Tests.** `InferencesTest.aCountryHasSeveralEnglishNames` failed before. `noCountryIsTakenForAnother` guards the looser comparison.

**Cost.** At first, [unknown names got 400, and ICU4J added 15 MB](an-unknown-country-refused-a-payment.md).
