# `money` is a sum of the saved outcomes

**The problem.** Testers found five ways to a wrong `money` in 0.4.0, and so to rings that passed or were held falsely. Each outcome stored a flag, `undoes`, worked out when it was asked for, and the rule believed the last flag. Any outcome at all made a transfer `paid`.
The oracle had always added the amounts up itself. It disagreed with the product only in histories that no test made, since none let a return wait while another was taken back.

| Option | Why, or why not |
| --- | --- |
| Work the flag out again at the approval | The ledger requires an approved event to equal its request. And what 0.4.0 stored would stay wrong |
| Refuse an approval whose effect has changed | Right, but it sends the hub round again. It is kept only in format 6, where an old node still reads the flag |
| **Add the amounts up, and read no flag** | Chosen. `Tally` is four values and a fold that does not depend on order, and `Movement.of` is the manual's list. Old data is right with no rewrite |

The flags remain as what a node tells the ledger's guard, and nothing else reads them.

**Checks use the new rule in format 6 too.** The earlier change of this rule had a switch in `Policy`, so that old and new nodes judged alike. Here they differ only where the old one is wrong, and the first verdict in the log wins either way.
The price is that `audit` can name a decision of 0.4.0 that rested on a wrong `money`. That is true of it.

## What it broke: a wait was final

A held payment whose only return is taken back now waits again. Five places had relied on "a wait that has ended never begins again".

| Place | Now |
| --- | --- |
| The runs that lists of waiting transfers jump over, and each case's resolved prefix | Hold only waits that a resolution, settlement or rejection has ended |
| `Waits`, which answers `Prefer: wait` from the log | Forgets that transfer, and has callers read its file |
| Expiry | Its slow sweep goes back once. Treating such a transfer as one that stays would have pinned the sweep for the whole retention |
| Late releases | Look at that one transfer again |

Refusing a return of a held payment would have avoided all this, but the manual allows one.

## A return that waits, and its rejection

| Option | Why, or why not |
| --- | --- |
| 409, "decline the request" | The request could still be approved, and undo a paid transfer |
| Save the rejection alone | Whoever sums the exported `outcomes` gets a negative amount |
| **Save the return and its rejection in one batch** | Chosen. It is what happened, no check can lie between them, and the pair moves no money, so one name is enough |

## The 101st return

The limit of 100 was there because every file of a transfer carried all its outcomes, and files are read 2,000 at a time. Only raising it would have let one bank make such a read ten or a hundred times as large.
A file now has the last 210 and a tally of the rest. Judging a further outcome, and the transfer's own page, read all of one transfer at a time. A check still scans them, so a bound remains: 10,000, after which the rest can be returned at once. I did not time a check over so many.

**What 0.4.0 stored that stays wrong.** It kept no charges of a partial return, and saved one of two equal returns in a message. Sending that message again now saves the second.
