# The mark "no resend" rejected saved payments

**Found by** an independent tester (a model) of clients and connectors, on real nodes, in two ways.

- The Java client sent 6,000 transfers with `resend_time: never` while nodes were paused. It reported 409 for 33 that it had itself saved.
- A pacs.008 had an invalid payment and a valid one under one `TxId`. Once the first was corrected, the saved one got `RJCT`.

**Cause.** `never` was [our own cure](one-txid-in-a-message.md) for a `TxId` that comes twice. It said that a transfer matches nothing, not even its own saved copy.
But any transfer may be sent twice, and the second in a message may be the one that got the id.

**Fix.** `never` is gone; no release had it. The stored resend key alone tells payments apart. Payments of one message that agree in id, `EndToEndId`, accounts, amount and country
get their count among those into the key (`Twins`). So each matches its own copy and no other's.

Counting all with one `TxId` and `EndToEndId` was weighed, and dropped: the correction then still changes the saved payment's key where both say `NOTPROVIDED`.
Having the client drop the field from a resend was dropped too: the second payment would then get the first one's row.

**Tests.** `Pacs008ReaderTest`: `aSavedPaymentIsStillAResendOnceAnEarlierOneWithItsIdIsCorrected` and `whicheverOfEqualPaymentsWasSavedOnlyItsOwnCopyIsAResend`.
`anInvalidTransactionLeavesItsIdToTheNext` looked for the word `never`, and now asks which transaction is a resend.

**Cost.** A transaction with a `TxId` and no UETR is parsed twice. That was not measured.
One of several equal payments that is sent alone is taken for the first of them, since it has the same bytes.

**What the fix missed.** An independent tester (a model) of this fix sent two payments that differed only in their `AccptncDtTm`. They counted as equal, so the saved one got another key, and 409, once the other stood before it.
The time as written now counts too. Test: `Pacs008ReaderTest.aSavedPaymentIsStillAResendBehindOneThatDiffersOnlyInItsOwnTime`.

## A first transfer with no key

[Fingerprints](../../fingerprints.md) have since replaced this fix.

**Found by** a reading of the docs, which excused it. A transfer was saved from JSON, or by an earlier release. A message with two equal payments under its `TxId` then got its row and `ACCP` for both.

**Cause.** A missing key matched every key, and `never` no longer covered that.

**Fix.** `Twins` groups a message's payments by all that such a transfer has. Those with another key than the group's first get `resend_match: key`, and match no transfer without a key.
Unlike `never`, that rejects no saved copy of their own, since such a copy has their key. It holds for two `EndToEndId`s under one UETR too. Putting the mark into the key was weighed, and dropped: a payment's key must not depend on its neighbours.

**Tests.** `Pacs008ReaderTest`: `aTransferThatWasSavedWithNoKeyIsOnlyOnePaymentOfAMessage` and `aPaymentThatWasSavedWithItsKeyIsAResendBehindItsLike`. On five real nodes, `submit` gave 200 and 200 before the fix, and 200 and 409 after it.

**Cost.** One more optional field in JSON, and a flag in the message between nodes. Nothing stored changes. A transaction with a UETR is now parsed twice too, and the reader holds its values. That was not measured.

**What no rule can tell.** In one history an earlier release saves invoice 1, and invoice 1 comes again. In another it saves invoice 2, equal but for its `EndToEndId`, and then invoice 1 comes.
The stored bytes and the message are the same in both. The first must get its row, so the second does too. For the same reason, which of a message's equal payments was the saved one cannot be known.
`aTransferThatWasSavedWithNoKeyIsNotAnotherMessagesPayment` is expected to fail.

This fix missed two payments of which only one has an `AccptncDtTm`. [A later one](a-twin-with-its-own-time.md) covers them.
