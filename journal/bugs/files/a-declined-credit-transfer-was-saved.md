# A declined `credit_transfer` was saved

**Found by** an independent tester (a model) of fixes to money and oversight.

**How it showed.** A live transfer with `"credit_transfer":{"status":"declined"}` got 200. So did `bankTransfer`, `sepa_payment` and `cardPayment`.

**Cause.** A [fix for `last_payment.status`](a-reason-or-another-payment-refused-a-row.md) took every object with a name of several words for another payment.

**Fix.** That rule is gone. The tester proposed sparing words such as "last" and "previous", but no such list is complete, and in doubt a row is refused with its cause.

**Test.** `QualifiedRowsTest.theStateOfWhatMayBeThisPaymentRefusesIt`, which failed before. It takes over `last_payment` from the test that expected it to pass.

**Cost.** A sound payment with `"last_payment":{"status":"failed"}` gets 400, which names the field, until the client leaves it out.
