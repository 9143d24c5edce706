# The mark "no resend" rejected saved payments

**Found by** an independent tester (a model) of clients and connectors, on real nodes, in two ways.

- The Java client sent 6,000 transfers with `resend_time: never` while nodes were paused. It reported 409 for 33 that it had itself saved.
- A pacs.008 had an invalid payment and a valid one under one `TxId`. Once the first was corrected, the saved one got `RJCT`.

**Cause.** `never` was [our own cure](bug-one-txid-in-a-message.md) for a `TxId` that comes twice. It said that a transfer matches nothing, not even its own saved copy.
But any transfer may be sent twice, and the second in a message may be the one that got the id.

**Fix.** `never` is gone; no release had it. The stored resend key alone tells payments apart. Payments of one message that agree in id, `EndToEndId`, accounts, amount and country
get their count among those into the key (`Twins`). So each matches its own copy and no other's.

Counting all with one `TxId` and `EndToEndId` was weighed, and dropped: the correction then still changes the saved payment's key where both say `NOTPROVIDED`.
Having the client drop the field from a resend was dropped too: the second payment would then get the first one's row.

**Tests.** `Pacs008ReaderTest`: `aSavedPaymentIsStillAResendOnceAnEarlierOneWithItsIdIsCorrected` and `whicheverOfEqualPaymentsWasSavedOnlyItsOwnCopyIsAResend`.
`anInvalidTransactionLeavesItsIdToTheNext` looked for the word `never`, and now asks which transaction is a resend.

**Cost.** A transaction with a `TxId` and no UETR is parsed twice. That was not measured. A first transfer with no key, from an earlier release or from JSON, matches both of two equal payments, as in that release.
One of several equal payments that is sent alone is taken for the first of them, since it has the same bytes.

**What the fix missed.** An independent tester (a model) of this fix sent two payments that differed only in their `AccptncDtTm`. They counted as equal, so the saved one got another key, and 409, once the other stood before it.
The time as written now counts too. Test: `Pacs008ReaderTest.aSavedPaymentIsStillAResendBehindOneThatDiffersOnlyInItsOwnTime`.
