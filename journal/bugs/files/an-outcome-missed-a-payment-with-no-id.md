# A message's outcome missed a payment with no id of its own

**Found by** a developer (a model), who listed it as a known issue.

**How it showed.** A transaction with no UETR and no `TxId` is saved as `MsgId:n`. Its pacs.002 got 404, though it named the message, the end-to-end id and the amount.

**Cause.** No report states `n`, and nothing else led to the payment.

**Fix.** Such a payment has no use for its fingerprint's digest of a `TxId`. That now holds its message's and end-to-end ids, so the writers store an alias as they always have, in format 4 too.
`PlaceSearch` follows it. Payers reuse end-to-end ids, so the amount must be stated, and two payments that fit get 409.

**Test.** `FollowUpsIT.aPaymentWithNoIdOfItsOwnIsFoundByItsMessageItsEndToEndIdAndItsAmount`, which failed before.

**Cost.** One more fact for each such payment. One that an earlier release saved has no alias, and still takes its outcome as JSON.
