# A presumed resend with a masked account got half a check

**Found by** a developer (a model), by reading, while fixing [presumed resends](a-presumed-resend-was-approved.md).

**How it showed.** Only in the code. A payment with a value that is refused today, such as a masked account, can be the resend of one that an earlier release saved. If that was only presumed, it got the saved `approve` unless its payee was itself a mule. A payee near a mule, or in a high-risk country, passed.

**Cause.** `OldResends` had a look-up of its own beside `PayeeCheck`.

**Fix.** That look-up is gone. `Intake.answerResend` gives such a payment the same judgement as any other resend.

**Tests.** `OldResendsTest.whatIsOnlyPresumedAResendGetsNoApprovalOnceItsPayeeIsInDoubt` shows that the API asks the intake. `ResendsTest.itIsOneOfWhatFormat4SavedAndItsPayeeGetsTheWholeCheck` shows what that answers. Both need the new method, so neither was run on the old code.

**Cost.** Such a resend waits for a mule check, and gets 429 after 2 s.

## What the input cannot tell

A second payment with the same id, accounts, amount and time as one that was saved with no key still passes for its resend, if its payee is clean. The true resend has the same bytes and meets the same stored transfer, and it must get the first row. Answering 409 to both was tried, and invites the bank to pay again under a new id. A `resend_key` on the first payment is the cure.
