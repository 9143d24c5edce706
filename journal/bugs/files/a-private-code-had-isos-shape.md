# A scheme's own code passed for one of ISO's, by its shape

**Found by** a reviewer (a model) of [the earlier fix](a-bare-private-code-undid-a-payment.md). It stood as a known issue.

**How it showed.** While `duplicate_codes` was not set, a pacs.002 that rejected a copy with `DUPE` undid the real payment. Reading the code showed a second way: any private code passed if an ISO code, such as `NARR`, stood beside it.

**Cause.** Two capitals and two more characters counted as ISO's, and one such code was enough.

**Fix.** `StatedReasons` has ISO 20022's two lists of reasons, for statuses and returns, taken from a public copy of May 2025. Any other code in the message gets 409 until the rule is set.
Going through the lists also showed three codes that speak of something which came before, and which we had not known: `AB12`, `APAR` and `ARDT`. They now count as a copy's.

| Other option | Why not |
| --- | --- |
| Believe the element: `Cd` is ISO's and `Prtry` is not | One of our real samples has ISO's `AC03` in `Prtry`, and nothing stops a scheme from putting its own in `Cd` |
| A pattern of ISO's families, such as `AM` and two digits | A private `AM99` would pass |

**Test.** `FollowUpTest.noExplanationVouchesForASchemesOwnCodeUntilItsCodesForADuplicateAreKnown`. Its rows for `DUPE`, `XT77` and `NARR` failed before.

**Cost.** A code that ISO adds later gets 409 until the rule is set, as a private one does.

**What stays.** A scheme that gives one of ISO's own codes the meaning "duplicate" must list it.
