# A bank released a payment that joined a taken case

**Found by** an independent tester (a model) of the record of requests, on real nodes.

**How it showed.** Only the payments that had come before the taking got 409.

**Cause.** A taking was a warning only if it was newer than the transfer.

**Fix.** A bank's release asks whether any of the transfer's cases has an owner.

**Test.** `WarningsIT.aBankReleasesNothingThatJoinsATakenCase`.

**Cost.** None.
