# A second payment under one UETR got `ACCP`, unsaved

**Found by** an independent tester (a model) of clients and connectors, on real nodes. Two equal payments had one UETR and two `EndToEndId`s. In one message the second got `RJCT`.
Sent again alone, it got `ACCP` with the first one's row.

**Cause.** Only a payment that was named by its `TxId` was stored with a resend key. For a UETR the `EndToEndId` was compared within a message, and not across messages.

**Fix.** A payment with a UETR has the key too, and the comparison within a message is gone.

**Test.** `Pacs008ReaderTest.aSecondPaymentUnderOneUetrIsNoResendInAMessageOfItsOwnEither`.

**Cost.** One SHA-256 and nine stored bytes for each such transfer, not measured. A bank that changes the `EndToEndId` in a resend now gets 409, as the changelog says.
