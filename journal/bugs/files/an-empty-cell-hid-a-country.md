# An empty cell hid a payee's country

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** A CSV row had an empty `payee_country`, and `IR` in `beneficiary_country`. Its chain was approved, while the same row as JSON got `review`.

**Cause.** The guard against an unread country asked only whether the header had `payee_country`.

**Fix.** `submit` refuses such a row, and names the other column. History is left alone, since no check reads its country.

**Test.** `MeaningsTest.norIsItBesideAnEmptyCell`, which fails without the fix.

**Turned down.** The tester also saw `creditor.address.country` and `details.payee_country` ignored in JSON. A pacs.008's address of the payee is not read either, and any prefix would also take `last_payment.payee_country`.
