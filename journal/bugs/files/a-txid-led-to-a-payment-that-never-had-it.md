# A `TxId` led to a payment that never had it

**Found by** a model that read the [index of aliases](a-bare-txid-matched-another-payment.md). No release had it.

**How it showed.** In two ways, a pacs.002 with only an `OrgnlTxId` rejected the wrong payment for good.

| Story | Cause | Fix |
| --- | --- | --- |
| A bank used a UETR again, for another amount and `TxId`, and got 409. It then reported that payment as rejected, and the first one was | An alias lies on another shard than its id, so it is written before anyone knows that the copy is void. The match trusted it | A `TxId` suffices only if the saved payment has its digest. That of a later copy needs something that bears it out |
| South named a `TxId` that it had never sent, and north's payment was rejected | All banks shared one space of 48-bit digests. With a billion aliases, one look-up in 280,000 meets another by chance. A search of 34 million digests found the test's pair | The alias has the bank's prefix beside the digest |

**Tests.** `FollowUpsIT.rejectingARefusedPaymentByItsTxIdSparesTheOneThatHasItsUetr` and `aTxIdFindsNoPaymentOfAnotherBankThatHasTheSameDigest`. Both got 200 where 404 is due.

**Cost.** No stored byte.

**Two `TxId`s of one bank** could still share a digest. That gave a wrong match if the payment that was meant had never been sent, and the message stated no amount and no end-to-end id.
Among 50 million ids of one bank, three pairs did. The `TxId` is not stored, so a match cannot be confirmed against it. Its digest now has 64 bits, for two or three bytes more in each payment that has both ids.
Beside a billion payments of one bank, an id that was never sent meets one of them once in 18 billion tries. `aTxIdFindsNoPaymentOfItsOwnBankThatHasTheSameShortDigest` has one of the pairs.

| Not chosen | Why |
| --- | --- |
| Store the `TxId` | Up to 35 bytes in the log and on three disks for each such payment |
| Let no `TxId` suffice that is known only by its digest | It refuses every true match of a message that has nothing else |
