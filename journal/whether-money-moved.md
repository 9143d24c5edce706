# Whether money moved

## The problem

A held payment can settle all the same. Every one does while Ringwatch runs beside an older system. Such a payment still counted as waiting, so an analyst or an expiry could reject it.
It then showed `settled` and was *undone* at once: its trace said, as complete, that the money rested with the victim, and a ring through it was only weak.
A trace also followed held payments as if they had been paid. With a mule BOSS, M's held payment to BOSS took all the traced money, and M's later, real payment was missing.

Five places each had a rule of their own: the checks' `Undoings`, `TransferFile.isUndone`, `isWaiting`, the queue of timeouts and the pacs.002. Only the last let an outcome outrank a rejection.

## The rule

`Movement.of` takes a transfer's outcomes, its first resolution, and whether it was let through. It has three results, and a transfer that has left *waiting* never returns to it.
The queues rely on that: they remember how far a case is resolved, and never look there again.

## How the checks switch

Nodes of 0.3.0 judge beside ours until the upgrade is finished, and two nodes must not judge one transfer differently.

| Option | Verdict |
| --- | --- |
| The shard that answers compares the judged position with where format 6 began | It needs the ledger on every check loop, and a shard that lags would have to wait for it |
| The writer drops a rejection that a settlement outranks | It changes what is stored, and not what was stored before |
| The policy that travels with each check says which rule holds | Chosen. Owed checks keep their policy in checkpoints, so a check that is run again after the upgrade still judges as it first did |

The oracle has the rule in its own words. The first runs failed in 25 simulated stories, none for the rule: a checker folded the policy from the events alone, and the format is no event.

## Traces

A trace now needs each leg's row too, to tell an approved payment from one that waits.

| Option | Verdict |
| --- | --- |
| A further field in the trace's own question | Nodes of 0.3.0 cannot answer it, so traces would stay wrong until the upgrade is finished |
| Ask for the whole transfer's file, which both releases answer | Chosen. It makes seven look-ups for a leg in place of three. Wide traces were not timed again |

A waiting payment beyond the last hop at first made a trace incomplete, by the rule that its account "has paid since". It has not, so the walk skips those.

## An admin's settlement

Once a settlement ends the wait, it is a way to let a stopped payment go with one name. The ledger holds no amounts and no rows, so it cannot know that an outcome does that.
The node that judges the outcome writes the transfer's amount into it, if the sender is no bank and the transfer is not paid yet. The ledger then treats it as a release of that amount.
Format 5 has no room for the amount, so there such an outcome gets 409.

## Queues

`complete` meant "no bound on the search was met", while the manual and every reader took it for "this is all". A queue now gathers one row more than was asked for.
Asking whether any shard's cursor was unfinished would have been free, but says "more" of a queue that has exactly a page.
