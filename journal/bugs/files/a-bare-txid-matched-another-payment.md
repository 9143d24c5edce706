# A rejection with a bare `OrgnlTxId` undid another bank's payment

**Found by** an independent tester (a model), and by reading the first fix. No release had it.

**How it showed.** North's payment lay under its UETR. South had sent one with the same `TxId`, as JSON or with `AccptncDtTm`. The hub passed on a rejection of north's, and south's was rejected for good.
After an upgrade from `842b30a7`, a rejection also matched an old payment with another end-to-end id.

**Cause.** A match needed only that nothing differed, and such transfers keep no message's id that could. Format 3's digest of the end-to-end id was not compared, though it is the same digest as today's.

**Fix.** A match by `TxId` needs [something that bears it out](../../../docs/after-the-decision.md#outcomes). The old digest is compared.

| Other design | Why not |
| --- | --- |
| An equal amount suffices | Two banks' `0001` for 50.00 is no rare thing. With the payer's account it counts |
| Any second id suffices | Many senders repeat the `TxId` as the end-to-end id |
| Ask the same of a bank's own token | A bank that sends JSON could hardly use a pacs.002, and the ids are its own |

**Test.** `FollowUpsIT.theHubNeedsMoreThanATxIdWhereNoMessagesIdIsKept` and `FollowUpTest`. `theHubGuessesNoMatch` had expected an amount alone to pick one of two banks, and now states the payer too.

**Cost.** The hub gets 404 for some true matches, and must send those as JSON.

**What that left.** A bank that used one id for two of its own payments could still hit the wrong one. We had turned down an index of `TxId`s for its cost, and told senders not to do that, which was no cure.
The index of UUIDs in mixed case already led from one name to another, so it became one of aliases. A payment with both ids stores a digest of its `TxId`, and writes one more fact. Plain JSON pays nothing.
Such a message now gets 409, and a `TxId` finds a payment under its UETR. `FollowUpsIT.aTxIdThatItsBankUsedTwiceIsNotGuessedAt` tests it.

**Payments of earlier releases** lack the digest for good, so any `TxId` of their bank could mean one. Asking for more evidence on every upgraded cluster would have been safe, but for ever, and also from banks that never sent a UETR.
So the upgrade, which reads all transfers anyway, gives each bank's newest live transfers with a UUID the alias "unknown `TxId`". While that alias leads anywhere, the bank's bare `TxId` gets 404 with the cause. A retention ends that by itself.
It costs each XML request one more read, and such a cluster's nodes one restart in their upgrade. `IdentityIT.whatAnEarlierReleaseSavedGetsItsRow` tests it on backups of `fd837d6` and `842b30a7`.
