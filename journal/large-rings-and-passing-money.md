# Large rings, and money that passes through

## The problem

Six decoy payments made any ring weak, and so did a rest of over an hour in a hub. `bench --evasive` showed it: 0 and 2 percent of those rings were stopped.
Money that was split or merged formed no ring or chain, and raised nothing.

An offline study had chosen two rules, which [strength](../docs/checks.md#strong-and-weak-findings) and [pass-through](../docs/checks.md#money-that-passes-through) now define. We took both as they were.
What was left to decide was how to search for them exactly, within 5 percent more processor time.

## Large rings: one walk or two

A large ring is strong by either of two measures, and neither implies the other. An exempt account is always crowded, though it may not be busy.

| Option | For | Against |
| --- | --- | --- |
| One walk through accounts that pass either measure, and the exact walks only after it finds a ring | One question for each account | It doubles the rounds of just the rings that matter. Not built |
| One walk whose trails carry the measures that they still meet | One question for each account | Dominance, joins and the early end each need both measures. Not built |
| **The same walk twice, in the same rounds** | The measure is an enum of four small methods, `Calm` | A second question for each account, but only for transfers from `large_ring` on |

A hub's lists are cached on every node, and a node used to walk them with no question. For the new measure it must also know whether the hub is exempt.
Ignoring that until a ring is confirmed would have led the walk through about five more legs at each hub, to rings that it then threw away. So it asks the mule check's table of flags, which is in memory, and goes to the shard only while that is loading.

The range across the seam has up to seven parts in which all edges are each other's rivals. One look at the whole range comes first, since it is nearly always empty.

## Passing money: one small question

We first thought that small transfers could be spared the question. They cannot: a payment of 1 to the payee who has just got 2,000 is a part too. Only a payer that is exempt, which the same table knows, and a payment to oneself are spared.

So the question has to be cheap. `Screen` is answered at the payer's shard, and is asked in the head start, with the ring search's first round.

- It reads the out-list first. The payee must have got a twentieth of `pass_min`, and the outgo must reach 80 percent of it. Most transfers end there, with an empty answer.
- Any part may be undone, which only its id's shard knows. So the screen asks whether *any choice* among the parts could pass money on, by bounds on the income.
- If the payer has had a further part since the base, the screen is asked again at the notice. An answer of "over 64 parts" stands all the same, which covers the busy payers for whom that is common.

Only a transfer that passes the screen reads its parts' transfers, in one round. The rule is then applied to names and to exact sums: 64 of the largest amounts overflow a `long`. Relay and Gather take up to two rounds more.

## What an excerpt cannot judge

`audit` and `bench` judge alerts and approvals on a few gathered transfers, which was sound because further transfers could only add reasons. A further part can take a `pass_through` away.
So they check that its evidence proves it, and `bench --approvals` does not look for a missed one. `audit`'s backtest does, and `MeridianIT` holds every row of seven nodes to the whole oracle.

`bench`'s first run on many machines called 750 such alerts wrong. It had not read `actions` from the cluster, so its oracle had the reason off.

## What they stop

[Performance](figures-of-the-manual.md#who-is-stopped) has the shares on a running cluster and a new seed. They lie within a few points of the study's.
Before, with seed 51873 at scale 0.05, rings with large decoys were stopped in 0 percent, those resting in a hub in 2, and those among the busiest people in 39. Innocent stops were 0.073 percent then, and 0.070 now, on another seed and scale.

The rings that still pass mostly end under 500, as about a fifth of the planted ones do.

## Public data

IBM's AMLworld HI-Small (Altman and others, NeurIPS 2023; CDLA-Sharing-1.0), from a copy that has all its patterns and 2 percent of its ordinary rows, in euros. We submitted the 98,032 transfers to five nodes, once under each setting.
A pattern has three transfers or more, and is stopped if any of them is.

| Stopped | Both rules off | The defaults |
| --- | ---: | ---: |
| Cycle, of 40 | 9 | 29 |
| Random walk, of 23 | 0 | 17 |
| Scatter-gather, of 33 | 0 | 27 |
| Gather-scatter, of 43 | 1 | 6 |
| Fan-in, of 31 | 0 | 2 |
| Fan-out, stack and bipartite, of 88 | 0 | 0 |
| All transfers of patterns, of 3,209 | 10 | 334 |
| Ordinary transfers, of 94,823 | 0 | 1 |

The study's own program, which shares no code with the nodes, gave the same shares. So few ordinary rows make every account quiet, which flatters both columns.
