# A branch's country was dropped

**Found by** an independent tester (a model) of what banks send, on five nodes.

**How it showed.** `CdtrAgt` had `BrnchId/PstlAdr/Ctry` `MM`. No country was saved, and a chain into it was approved.

**Cause.** Only the institution's address was read.

**Fix.** The branch's address comes first, also before a BIC, since the account is held there.

**Test.** `Pacs008ReaderTest.aPayeeIsInTheCountryOfItsBranch`.

**What the fix broke.** A resend of what 0.4.0 had saved under another country got 409, as an independent tester (a model) showed. It is now also compared as that release read it.
