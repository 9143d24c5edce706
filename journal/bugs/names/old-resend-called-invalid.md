# In a stall, the resend of a transfer that 0.1.0 saved got 400

**Found by** an independent tester (a model) of the operator's tools. With three nodes frozen, 7 of 40 resends with the country `UK` got a final 400, though all were saved.

**Cause.** Such a transfer is valid only as a resend, so it is looked up. A look-up that failed was taken for one that found nothing.

**Fix.** That row gets 429: this request saved nothing, and a later one can tell.

**Test.** `OldResendsTest.whatMayBeAResendIsNotCalledInvalidWhileItCannotBeLookedUp`.

**Cost.** During an outage a new transfer with such a value gets 429 before it gets its 400.
