# Equal payments under one `TxId` all got `ACCP`, and a lone resend got `RJCT`

**Found by** an independent tester (a model) of resends. Of ten equal payments under a shop's fixed `TxId`, all were approved and one was saved.
And a saved transaction that was sent again without its neighbours got 409, in 19 tries of 19.

**Cause.** A transaction's time is `CreDtTm` plus its place, and a resend might differ by its own place either way. That reached every earlier transaction of the message,
and did not reach the place that the same transaction had before.

**Fix.** The reader knows an id that came earlier in the message, and marks that transaction as no resend. Any other with a `TxId` matches a first transfer whose time is
`CreDtTm` plus any place up to 9,999. The window does not reach before `CreDtTm`, so a later message's payment is still another.

Matching the second only at its exact place was weighed, and dropped: in a partial resend it can stand where the first once stood.

**Test.** `Pacs008ReaderTest`: `equalPaymentsUnderOneIdInAMessageAreNoResendsOfEachOther` and `aTransactionMayBeSentAgainAtAnyPlaceButNotUnderALaterHeader`.

**Cost.** `resend_time` has two more values, since `submit` sends a message as JSON. The reader holds a message's ids. Nothing stored changes.
A refused second payment that is sent alone looks just like a resend of the first, as `EndToEndId` is not stored.

**The fix rejected a saved payment.** An independent tester (a model) of these fixes sent an invalid transaction and then a valid one with its `TxId`. The second was saved, and got 409 when the message came again,
because the invalid one had claimed the id. Now only a valid one does, so `submit` parses each transaction of a message too. Test: `Pacs008ReaderTest.anInvalidTransactionLeavesItsIdToTheNext`.

The mark "no resend" was [later replaced](a-mark-for-no-resend.md).
