# Weak alerts in casework

## The problem

Under graded rules about a sixth of all transfers raise a weak alert, and almost none of those will ever be looked at. Yet an analyst must find them, learn why they are weak,
and open a case from one. Whatever is written for each is paid 5,000 times a second, so all of this is worked out when someone looks. Only the chosen options were built and timed.

## Why it is weak

| Design | Verdict |
| --- | --- |
| The check stores the cause | The search for a strong finding never meets the ring that a weak alert cites. Examining that would add a round to a sixth of all checks |
| Recite the rule | True, but it does not name the hub |
| Examine the cited evidence when it is shown | Chosen. At most eight counts that stop at the limit, as of the transfer's position |

`Gradings` reads an account's activity as the checks do, but repeats which spans count. It decides nothing, and if it finds no cause, as after a retention, the sentence says so.
The ledger knows only the present rules, so shard 0 keeps each graded version that has raised an alert. Folding the changes would not do: a cluster's first rules are no event.

The first version explained a chain by all its cited legs. But an alert traces a chain back beyond its strong part. So it said "every leg is within 7 days"
above a leg that was a month old, and could blame a busy account that had no bearing. A chain is strong just when its last `flow_min_legs` legs are, so only those are examined now.

## An account's alerts

An index from each account to the alerts that name it would be about five more random writes for each weak alert. So the page takes the alerts of the transfers that it lists,
and searches the last 1,000 alerts for each shard for others, such as a ring that only passes through the account. It says how far it looked. At full rate that search covers under a minute, which is the price.

The other price is time. Searching 60,000 alerts is most of the 104 ms that the call takes for an account with no alert at all, and a hub with 100,000 takes 170 ms
([the method](figures-of-the-manual.md#the-console)). The card fills itself after the page is drawn, so a walk does not wait for it. What the search costs decisions under load was not measured.

## Opening a case

The first thought was to put the alert into the case that it would have had if strong. But a closing covers all alerts through a number, so an old alert would arrive closed,
or even confirmed. It could also become the case's first, and move the case in a feed whose order must never change. So it gets a case of its own, named by its number, which also makes a second opening harmless.

Such a case is not in the feed of cases, whose cursor is an alert's number that readers have long passed. A feed of its own, by position, would cure that.

*Newest* read the feed backwards in stretches of a fixed length. With weak alerts between the cases, it would have given up after a few million. The stretches now double.

## The page of rules

Sending the whole form would undo a colleague's change to another setting, or be refused for it. So the page sends only the edited settings, with the `Ringwatch-Position` of its read.
The API shows 90 days as `PT2160H`, so durations are a number and a unit there. A test fails if `/v1/rules` gains a field that the page lacks.
