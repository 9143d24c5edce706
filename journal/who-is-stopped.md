# Measuring who is stopped

**Problem.** `bench` said that every plant was "caught" and that a tenth of all transfers were held, and passed. Under `graded` a plant can alert and
still be paid, so that word hid the figure that matters. And the plants were easy: large, fast, and mostly among people with few transfers.

## What to count

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Is an innocent transfer stopped? | By its row, leaving out timeouts; or by its alerts | Alerts. A strong finding takes more rounds, so leaving out timeouts would flatter a slow cluster |
| Is a plant stopped? | By any decision but `approve`; or by its own finding | Its own. Otherwise timeouts and accidents would count as catches |
| Is a strength right? | Believe it; read the accounts back; or gather their transfers from the generator | The generator. Otherwise a cluster that called everything weak would pass |

`bench` cannot know which live transfers earlier runs sent. More transfers only make accounts busier. So it judges a strong alert on those that are
certainly saved, and a weak one on all that may be. Each gathered transfer gets a payee of its own. With their real ends, they could make rings
through accounts whose activity was not gathered, and those would look strong.

## The run

The method and the main figures are in [Performance](figures-of-the-manual.md#who-is-stopped). The nodes ran `93675f73`, with the policy set through the API.
For the runs after the ten million they were restarted with "check: weigh a found ring or chain in one round" added.

Two starts were abandoned, and their figures never printed. At 10,000 a second the shared machine refused requests for a minute on end. Then we found that heaps of 4 GiB left too little room for the edges to come.
With a warm-up they left 1.9 million transfers in the graph.

| Live transfers | Innocent held | Held or in review | Rings stopped | Chains | Near mules |
| --- | ---: | ---: | ---: | ---: | ---: |
| Aim | at most 0.03% | at most 0.15% | 85% | 90% | 95% |
| From 1.9 to 12.0 million | 0.015% | 0.073% | 89.3% | 95.5% | 100% |
| To 13.6 million, with evasive rings | 0.016% | 0.082% | 90.1% | 96.2% | 100% |
| Three turns of 270,000 | 0.022, 0.025, 0.020% | 0.085, 0.092, 0.080% | | | |
| From 15.2 to 16.2 million | 0.018% | 0.088% | | | |
| To 17.0 million, with `strong_min_amount` 250 | 0.011% | 0.033% | 85.2% | 90.6% | 99.0% |

The shares had not levelled off. The banks' clocks advance 33 µs a transfer, so all of this lies within 18 minutes, while a busy account may hold a ring's money for an hour.
A longer run would probably stop more. At this scale each account also gets twenty times the live traffic of full size in that time.

Of the 7,192 innocent stops in the ten million, `near_mule` gave 5,114, `mule` 800, `ring` 693 and `high_risk_flow` 586. So over half the holds are payments to a flagged mule, which no rule should let pass.

## A better rule?

We found none. The only other setting that we ran is the floor of 250, in a run that the machine made time out 0.57%. It more than halves the innocent stops, and costs about four points of rings and five of chains.
But rings of everyday sums fall from 90 to 13 percent, and among active people from 64 to 8. The ordinary plants alone would have made it look nearly free.

The evasive rings show where a better rule is wanted. Six payments of half the amount hid all 200 rings, and a day in a hub 197 of 200. Payments of 1.00 changed nothing, because they are under half the amount.
Paths to mules are the place to lower the innocent share, being 71 percent of it.

Those rings come as late live transfers, not as history. That leaves the history, and with it every loaded cluster, as it is. A test pins the files without the option to the bytes that `842b30a7` writes.
