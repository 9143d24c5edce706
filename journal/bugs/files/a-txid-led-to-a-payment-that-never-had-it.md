# A `TxId` led to a payment that never had it

**Found by** a model that read the [index of aliases](a-bare-txid-matched-another-payment.md). No release had it.

**How it showed.** In two ways, a pacs.002 with only an `OrgnlTxId` rejected the wrong payment for good.

| Story | Cause | Fix |
| --- | --- | --- |
| A bank used a UETR again, for another amount and `TxId`, and got 409. It then reported that payment as rejected, and the first one was | An alias lies on another shard than its id, so it is written before anyone knows that the copy is void. The match trusted it | A `TxId` suffices only if the saved payment has its digest. That of a later copy needs something that bears it out |
| South named a `TxId` that it had never sent, and north's payment was rejected | All banks shared one space of 48-bit digests. With a billion aliases, one look-up in 280,000 meets another by chance. A search of 34 million digests found the test's pair | The alias has the bank's prefix beside the digest |

**Tests.** `FollowUpsIT.rejectingARefusedPaymentByItsTxIdSparesTheOneThatHasItsUetr` and `aTxIdFindsNoPaymentOfAnotherBankThatHasTheSameDigest`. Both got 200 where 404 is due.

**Cost.** No stored byte.

**What is left.** Two `TxId`s of one bank can still share a digest. That gives 409 if both payments are saved. It gives a wrong match only if the one that is meant was never sent, and the message states no amount and no end-to-end id.
