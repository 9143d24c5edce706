# A fingerprint tells a resend

**The problem.** A payment that only looked like a saved one got that one's `approve`, unsaved and unchecked. An independent tester (a model) named three ways, and showed the first and the last on real nodes:

1. Its message was made under 10 ms before the first one's. The stored time was `CreDtTm` plus the place, so a resend had to match a stretch of 10,000 microseconds.
2. It differed only in its `MsgId`, which was not stored.
3. The first had come as JSON with no key, and so matched every key.

All three had one cause: a transfer could not gain a field. Six bytes of key rode behind the payee's country, and all else was made up for by time intervals, which `Twins` worked out and two public JSON fields carried for `submit`.

**The decision.** The reader computes a `Fingerprint`: digests of the key, of the `MsgId` where only that tells payments apart, and of the accounts' qualifiers, and the offset that the place added. It is stored in its own field, and its parts are compared for equality.
A transfer from plain JSON has none, so its bytes in the log and on disk are those of the last release.

We had argued that [no rule can be right](bugs/names/names-that-cannot-be-mended.md) in the second and third case. That is so, but a third answer is safe: "possible duplicate", with 409 and `PDNG`. It neither approves a second payment nor reports a saved one as rejected.

| Option | Why not |
| --- | --- |
| One digest of everything, in every transfer | A hash and 7 bytes, and 4 more that mark the field, for each JSON transfer. And the manual's rules are not symmetric: a resend may say `resend_time: any`, or drop its key, where the first did not |
| One digest for key and message | It cannot tell "another payment" (`RJCT`) from "cannot tell" (`PDNG`) |
| Demand a UETR | Version 02, which SEPA used, has none |
| Compare the `MsgId` for every `TxId` | An instant payment is sent again in a new message with its `AccptncDtTm`, and the manual promises its row. Only midnight is not taken for a moment |
| More public fields for `submit` | It would need eight for the qualifiers, and more for the former id, the message and the misread time. It now relays the elements in one field, and the node reads them with the code that reads a message |
| `submit` cuts a file into small messages | Each would lose its transactions' numbers and twins, and the client retries by lines |

**Old transfers.** `EarlierTransfers` is the old comparison, frozen. What was not stored cannot be compared, and there two rules pull apart: a resend must get its row, and a look-alike must not.
"Possible duplicate" for all of them would fail every file that is submitted again after the upgrade. A look-alike needs the same id, accounts, amount and time, so its message was made with the first one's, before the upgrade.
As a leg it would add no ring or chain that the first does not make. What can have changed is reference data. So the row stands, unless it approves a payment to an account that is now flagged as a mule.
A payee that has only come near a mule, or whose country has been listed since, is not noticed.
We weighed running every check again. But a payee often comes near a mule by a later payment of the same file, so true resends of whole files would lose their rows.

The first version doubted an old time only at the same place of a message some whole milliseconds apart, which missed a look-alike sent alone. It now doubts any other place, once the sender's clock could have ticked in between.
It also took a UETR for proof against a first with no key. Senders do reuse UETRs, so that is now a presumption too, also where the first came as JSON.

**A UETR's letter case.** New ones are saved in small letters. A stored one in capitals lies on another shard, so the ruling on ids cannot see it.
Renaming it would change a row. Looking it up only on upgraded clusters would miss those from JSON and history. So each UETR costs one question before it is saved.

A stored one in mixed case was at first found only in that same spelling, and saved again under any other. Now each such id has a fact (`Aliases`) on the shard of its capitals, and that one question returns it too.
The writer adds the fact when the id is saved, and the upgrade's pass adds those of earlier releases. Its key ends in the transfer's position, which tells the retention and a backup what to do with it.

| Option | Why not |
| --- | --- |
| Ask for every spelling | A UUID with 12 letters has 4,096 |
| The fact on the shard of the small letters | A UETR's own id is ruled on only after it is saved, so that shard would need a second question for every UETR |
| Shard all ids without letter case | It moves stored transfers, and each edge names its id's shard |
| Refuse mixed case in JSON | It cures nothing that is stored, and JSON ids compare exactly |

Other transfers get no further stored byte or question. The fact's node may hold none of the transfer's three shards, so every writer looks at each packed id. A UUID in small letters, or an id under 32 characters, is ruled out by its packing and length.
In one warm loop over 1,000 transfers, that took 3 ns for each live one and under 1 ns in history. A UUID in capitals has to be read, which took 34 and 78 ns.

Saving in small letters broke something that an independent tester (a model) found: a UETR in capitals, sent as a pacs.008 and then as JSON with that very id, was saved twice. `842b30a7` had saved it once.
Now a JSON id that is a UUID with a capital asks for its small form, and takes that transfer only if it came as a UETR. So senders of such ids pay one question, as a UETR does. We did not time that.
Saving a UETR as it is written would spare them, but two spellings that arrive at once would then both be saved.

**Fillers.** `NONREF` and the UUID of zeros are absent now, so a payment that was saved under one would have been saved again under its new id. The same look-up finds it, if its time is the very same.

**The cost in bytes.** One transfer, with two accounts of 21 characters, as the codecs encode it before any compression:

| Transfer | In the log: `842b30a7`, now | Stored: `842b30a7`, now |
| --- | --- | --- |
| Plain JSON | 60, 60 | 79, 79 |
| JSON with a `resend_key` | 69, 75 | 88, 94 |
| pacs.008 with a UETR | 77, 83 | 106, 112 |
| pacs.008 with only a `TxId` | 69, 81 | 88, 100 |
| The same, with an `Issr` | 69, 87 | 88, 106 |

**The cost in time.** Five nodes on six cores, and one client that sent random accounts. Each release ran twice, in turns. The machine's load was 50 to 115, so the same code differs by up to 70 percent between runs.
"Alone" is the median of 60 single transfers. Processor time is that of all five nodes, over four requests of 5,000. None timed out or was refused.

| Transfer | Alone, ms: `842b30a7` | Now | Processor, µs each: `842b30a7` | Now |
| --- | --- | --- | --- | --- |
| Plain JSON | 31, 31 | 31, 31 | 251, 147 | 216, 242 |
| Only a `TxId` | 31, 31 | 31, 31 | 342, 200 | 386, 345 |
| A UETR | 31, 31 | 41, 41 | 353, 236 | 488, 384 |
| A known qualifier | 32, 31 | 36, 40 | 324, 304 | 462, 292 |
| A new qualifier | 31, 31 | 52, 50 | 288, 260 | 958, 647 |

The digests themselves are lost in that noise. The cost is in the look-ups: up to 10 ms for a UETR or a qualifier, though a third run of the new code showed none, and 20 ms and about three times the work for an account's first claim.

**What we had not foreseen.** On a new cluster, 6 of the 10 payments of the first message timed out. The warm-up had never run the look-ups. It now sends a pacs.008 that makes a claim, and in two further starts none timed out.

**Tests.** `Pacs008ReaderTest`, `TwinsTest` and `Version13Test` for the comparisons, and `AliasesTest` for the spellings. `IdentityIT` sends each case by `submit` and by HTTP to five real nodes, and resends a message to restored backups of `fd837d6` and `842b30a7`.
