# Names that are wrongly one, and why they stay

**Found by** an independent tester (a model) of files, and in the manual. These three are open, and each has a test that is expected to fail.
No code was kept or built for them: each cure below fails on a promise, and not on effort. [Three others](bug-unicode-forms-trunk-zeros-and-padded-customers.md) are mended.

## Accounts that differ only in clearing system, `Issr` or `SchmeNm`

The API promises that such an account is its agent, a colon and its `Othr/Id`. Files, JSON and flags name it so. Test: `Pacs008ReaderTest`.

| Cure | What it breaks |
| --- | --- |
| Put the qualifier into the name | The flag on `7:4711` no longer meets the message. What is stored lacks the qualifier, so the upgrade cannot rename it |
| Keep the short name where it is stored, as for former names | Both accounts then get the short name, as today. A mule that is flagged later under it is missed |
| Refuse an account that has a qualifier | Of 22 sample messages, 11 name an account by `Othr/Id`, and 5 of those would be refused: all of Fedwire's and FedNow's among them |
| Remember the first qualifier, and refuse another | It stops the second account's payments for good, since no other name is open to it. It needs a stored fact and a read on each transfer's path |
| Refuse a clash within one message | The answer would turn on how a bank batches, and the two would still be one across messages |

## Equal payments in two messages with one `TxId` and one `CreDtTm`

The id is the `TxId`, the time comes from `CreDtTm`, and a transfer whose fields all agree is a resend, which must get the first row. These two agree in every field. Test: `Pacs008ReaderTest`.
Only `MsgId` and `EndToEndId` could tell them apart. A true resend may have a new `MsgId`, and `EndToEndId` is often `NOTPROVIDED`, so then the two cases have the same bytes.
A stored hash of `EndToEndId` would catch the rest, but would add a field to every stored transfer and to what a resend must match. It would turn the first row into 409, and the second payment would still go unchecked.

## A local number that was stored without its bank

`AAAAINBB:SB4709748453205` and `BBBBINBB:SB4709748453205` were both stored as the bare number, in the log, the facts and backups alike. Test: `FormerNamesTest`.
Take one cluster that was sent only the first, and one that was sent only the second. They hold the same bytes, so any rule treats them alike.
For the account to keep its history and flags in both, both ids must lead to the bare number. Giving it to the first bank that comes, or refusing both, takes them from the true owner in one of the two.
Only someone who knows the bank could split them, and the transfers that both had by then could not be split at all.
