# The first account keeps a name

**The problem.** An account's name is its agent and its number. Two accounts that differ only in `Issr`, scheme or clearing system were one.
We had called that [safe](bugs/names/names-that-cannot-be-mended.md), thinking of mule flags alone. An independent tester (a model) exempted one, and a mule's payment to the other was approved.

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

An account with no qualifier at all is the one that has the name, since JSON and files have none.
The old objection to refusing was that `Issr` is free text, and that any bank could take another's name first. Both still hold. An admin ends either with a row at `/v1/numberings`, and meanwhile nothing is approved wrongly.

## Qualifiers compare as a whole

We first compared them kind by kind, so that a bank which adds `BBAN` would not be refused. That was wrong. A second tester (a model) exempted member 123456 of `GBDSC`,
and a mule's payment to the agent that `RBA` had numbered 123456 was approved: the two had no kind in common, so nothing clashed.

Letting a subset pass was weighed too. But a bank's own `BBAN` 4711 and its branch's `BBAN` 4711 with an `Issr` are such a pair. So the sets must be equal, and an admin's row holds a whole set.
The price is a 400, and a row, for an account that two banks describe differently.

## Only a transaction that will be saved claims

The same tester sent a transaction under a taken id. It got 409, but its claim had gone ahead of it, and the name's true owner got 400. So it was if the id belonged to an earlier line of the message, or if the other account lost its name to one.

Now a transaction that needs a claim looks up its id first. Within a request it waits for earlier lines that compete for its id or names, and for no others, so that the claims of a large message still travel together.

| Option | Why not |
| --- | --- |
| Take the claim back after a 409 | Another transfer may have been saved under it meanwhile, and would then share its name with the next to claim it |
| Claim after saving | Two rivals would both be saved |
| Send the loser to the log without a claim, to be voided there | If the earlier line's entry lapses, it is saved under a name that is still free |

At first the id was always looked up after the names. On an overloaded machine a message of 10,000 new accounts then took 19 to 34 s, against 6.5 to 8.6 s before, probably because the pacer shrinks its window once answers are slow.
Now a request that has needed claims asks for both at once. With about half that load it took 3.0 to 4.6 s, against 3.4 to 4.3 s before. Each range is of three runs on five local nodes.

Two requests that race for one id can both claim, as the id and the name are ruled on by different shards. That errs toward a 400 with its cause.

## A slash before a number

It was dropped only before a digit, so `BIC:/U849800` passed the flag on `BIC:U849800`. Dropping every one would make `shop:/a` and `shop:a` one, in stored data too, and no upgrade could part them again.
So it also goes after a BIC or a bank's digits, and the [doubtful rest](../docs/names.md#when-two-names-are-one) is refused.

## A number that was stored without its bank

`fd837d6` stored some local numbers without their bank, and every bank's account with that number led there. First come, first served is wrong here: the first to come would inherit another's exemption.
So nothing is saved for such an id until an admin names the bank, as one more qualifier. A payment to a number that is flagged as a mule is still held, since that is safe for either bank and raises the alert.

A review would have kept the payment as a leg, but of an account that may be another's, and a row has no reason for it. The account's own `bank` column was weighed too. It is free text, so `Bank A` there would have parted `AAAAINBB`'s mule from its flag.

**Tests.** `AccountNamesTest` races three issuers for 40 names in the simulator, while the leader is killed and a disk is emptied. It also holds random messages of 400 lines against a model that takes one line at a time. `IdentityIT` does it on five real nodes, with a restart and a restore. `FormerNamesTest` has the bankless numbers.
