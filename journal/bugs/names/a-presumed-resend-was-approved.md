# A presumed resend got another payment's approval

**Found by** two independent testers (models), of the connectors and of the reviews' leads.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A second payment under a used id got the first one's `approve`, unsaved and unchecked, though its payee was now near a mule | Where the first was saved with no key or `MsgId`, any equal payment was presumed to be its resend | With another time or none it is a possible duplicate. So it is if `PayeeCheck`, which runs the mule check again, doubts its payee |
| An acknowledged UETR was saved again in another letter case, through a node that was a moment behind | The look-up read as of that node's own ledger | An `Inquiry` first waits for a barrier. That also covers the holders of accounts' names |
| A resend with `N/A` as its `resend_key` got 409 | The field was read as it was written | It is read like the other optional fields |

**Tests.** `ResendsTest`, `OldResendsTest`, and `Pacs008ReaderTest.aTransferThatWasSavedWithNoKeyIsNotAnotherMessagesPayment`, which had been loosened to allow the presumption.

**What failed.** The first fix gave 409 to every resend with only a `TxId` of a payment from before 0.2.0, and changed `IdentityIT` and `StoredClusterIT` to expect that. But a 409 invites the bank to pay again under a new id. Both tests are back as they were.
The second read only the country that the transfer states. An independent reviewer (a model) saw that the flow check also goes by the IBAN and the account's row, so the two now share that code.
It also left the first fix's 409 in `OldResends`, for payments whose accounts are refused today, such as masked ones. The restored `IdentityIT` caught that. That path [asked only whether the payee is itself a mule](a-masked-resend-got-half-a-check.md).

**Cost.** A presumed resend waits for its payee's row and a mule check, and a node that only keeps the log gives it 409. A second payment with the same id, accounts, amount and time, to a clean payee, still passes for the resend.
Each payment with a UETR or a qualifier waits for one more trip through the log. That takes [about 3 ms](../../what-the-fixes-of-0.3.0-cost.md). Beside nodes of 0.2.0, a resend with a mark as its key may get 409 from those.

Two spellings that are under way at once needed [a fix in the log](one-uetr-in-two-spellings-at-once.md).
