# Outcomes

## The problem

Money that never moved still counted. A payment that the clearing had rejected served as a leg of a held ring, and a pacs.002 or pacs.004 got 400.

## Who rules on a contradiction

| Design | Verdict |
| --- | --- |
| Store every statement, and fold them when reading, as analysts' actions are | A check and the oracle would each need the fold. A resent file would be stored again. Each request would need a second read, to learn whether it counted |
| Read first, and save under a precondition on that transfer's outcomes | Chosen. All that is stored counts, and a resend saves nothing. One race sends up to 2,000 lines round again |

So each outcome can say whether it undoes its transfer. A strong search already asks for a leg's rejection on the id's shard, and that question now also scans the leg's outcomes. The ordinary check asks nothing new.
The oracle ignores that mark, and adds the returns up itself.

Settlements may come for every transfer, so their write sets go into the ledger's lane for rows. In the other lane they would push out the changes of flags.

## Matching

A transfer has one id. A message may name a UETR, a `TxId`, an end-to-end id, an instruction and a message, each optional.

| Option | Verdict |
| --- | --- |
| Index every id of every payment | Up to four more random writes for each transfer, for the few that come back. Saved transfers would lack them anyway |
| Try one id after another, and take the first hit | Public samples share UETRs and end-to-end ids between unrelated payments. A wrong match undoes someone else's transfer |
| Look up both usable ids in all id spaces, drop what the message contradicts, and demand that one is left | Chosen. The amount is stored, and so is a digest of the end-to-end id, which was kept to tell resends |

`OrgnlMsgId` was first left out, on the guess that the payee's bank names the hub's message and not the payer's bank's. That was wrong, and a second model that tested the calls showed how.
North's payment lay under its UETR, and south's under the same `TxId`. A rejection of north's, by `TxId` and message, found only south's, and undid it for good. A needless 404 can be mended, and that cannot.
So the message is compared wherever its digest is kept, a stated end-to-end id differs from none, and an equal amount no longer vouches for a `TxId`. Payments under a UETR keep no such digest.
That left [transfers with no such digest](bugs/files/a-bare-txid-matched-another-payment.md), so a `TxId` now needs something that agrees, and not only nothing that differs.
One public sample shows the cost: a rejection that has a payment's UETR, names another message and says nothing else is taken to be about that payment.

A return with no amount means the whole transfer, and not the rest. After a partial return it gets 409, where "the rest" would have guessed.

## Their feed

Outcomes lie under their transfer's position, so an export could not follow them. Each is now stored a second time under its own. A pointer would have been smaller, but it would dangle once the transfer is forgotten, which can be a moment after a late return, and end an exporter that had kept up.
Positions have gaps, so a cursor below the cutoff need not have missed anything. Each shard keeps its last forgotten outcome, and only a reader that meets one gets 410.

Changes need an admin's token, and a new topic needs rights in Kafka. A running exporter has neither, so those feeds come only with `--with`.
