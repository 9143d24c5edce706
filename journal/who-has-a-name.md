# The first account keeps a name

**The problem.** An account's name is its agent and its number. Two accounts that differ only in `Issr`, scheme or clearing system were one.
We had called that [safe](bug-names-that-cannot-be-mended.md), thinking of mule flags alone. An independent tester (a model) exempted one, and a mule's payment to the other was approved.

**The decision.** Before such a transfer is saved, its node asks the account's shard who has the name. If nobody has, it saves a claim, and asks again.
A claim counts only if nothing before it in the log contradicts it, so all copies, replays and backups have the same winner. The loser gets 400.

| Option | Why not |
| --- | --- |
| Put the qualifiers into the name | Tried before: 4 of 22 sample messages no longer met their flags and rows |
| Give the second account a longer name | A flag on the short name may have meant it. Adding an `Issr` would be a way around a mule's flag |
| Let the account's shard void the transfer, as the id's shard does | It needs no extra trip. But the id's shard has by then stored it as the first with its id, and facts are never taken back |
| Keep the qualifiers in the ledger | There is one for each account of a scheme such as FedNow, and the ledger is in every checkpoint |
| Review a transfer once its name has two qualifiers | The two accounts' legs would still be joined |
| Look up in the HTTP layer | That comes before admission, so a flood would reach the shards and the log unrationed. `Identification` holds only what is admitted |

A missing qualifier contradicts nothing. One bank writes `BBAN` where another writes no scheme, and files have none at all.
The old objection to refusing was that `Issr` is free text, and that any bank could take another's name first. Both still hold. An admin ends either with a row at `/v1/numberings`, and meanwhile nothing is approved wrongly.

## A number that was stored without its bank

`fd837d6` stored some local numbers without their bank, and every bank's account with that number led there. First come, first served is wrong here: the first to come would inherit another's exemption.
So nothing is saved for such an id until an admin names the bank, as one more qualifier. A payment to a number that is flagged as a mule is still held, since that is safe for either bank and raises the alert.

A review would have kept the payment as a leg, but of an account that may be another's, and a row has no reason for it. The account's own `bank` column was weighed too. It is free text, so `Bank A` there would have parted `AAAAINBB`'s mule from its flag.

**Tests.** `AccountNamesTest` races three issuers for 40 names in the simulator, while the leader is killed and a disk is emptied. `IdentityIT` does it on five real nodes, with a restart and a restore. `FormerNamesTest` has the bankless numbers.
