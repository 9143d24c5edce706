# A branch's country was dropped

**Found by** an independent tester (a model) of what banks send, on five nodes.

**How it showed.** `CdtrAgt` had `BrnchId/PstlAdr/Ctry` `MM`. No country was saved, and a chain into it was approved.

**Cause.** Only the institution's address was read.

**Fix.** The branch's address comes first, also before a BIC, since the account is held there.

**Test.** `Pacs008ReaderTest.aPayeeIsInTheCountryOfItsBranch`.

**Cost.** If 0.4.0 saved such a payment under another country or none, its resend gets 409.
