# One bank's rejection took back another bank's return

**Found by** an independent tester (a model) of the connectors.

**How it showed.** Two banks' returns had the same `MsgId` and `RtrId`. The hub passed on the rejection of south's, with south's end-to-end id and amount. North's payment went from `undone` to `paid`.

**Cause.** Of the payment that a return's ids led to, only the UETR was compared. Any amount fitted a whole return, since its charges were not kept.

**Fix.** The end-to-end id, the accounts in either order, and the amount must not differ.

**Test.** `ReturnsIT.aRejectionThatNamesAnotherPaymentTakesBackNoReturnWithTheSameIds`.

**Cost.** A status with the net amount of a whole return from before format 7 gets 404, and must be sent as JSON.
