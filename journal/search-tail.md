# A shorter tail for the ring search

**Problem.** On the small machines a round takes 6 to 10 ms, and about 80 ms are left for checks. So a check is at risk from its seventh round on, and 0.28% of ring checks needed one.
Checks also took nearly half of a transfer's processor time on one machine.

Unless a row says otherwise, figures are from `SearchBenchmark` on seed 9 at scale 0.4 (600 million transfers), for the 150,000 checks after the first 60,000. Counts repeat to within a percent. The machine was heavily
shared, so CPU times come only from runs that were made side by side, and differ by 5 to 10% even then. Losers were switches in a working copy, and were never committed.

## Flat questions (0efcb3e)

A round now asks each group of shards one question, which is an array of longs, and an empty answer to a probe takes no room. With 12 groups a check asks 5.0 questions, not 9.6, and 62 at p99.9, not 560.
In one process that is worth little: 3% of the CPU and 4% of the allocation, against the same arrays sent shard by shard. I had expected more from overlapping the cache misses of a whole group. But the usual
question still has one or two probes. The gain is in the router and the codecs, which the benchmark leaves out.

## Rounds

Traces of the checks with seven rounds or more showed two kinds, about equally common. Both sides are wide, and the budget grows too slowly. Or one end is a hub and the other is a thin chain, which
goes down a leg a round to the limit of eight while the hub gets about a hundred edges a round. Listing the hub's side in the fifth round spares the chain its last legs.

*Late* is a model: 8 ms a round, 2 µs a probe and 0.4 µs an edge, over 70 ms in all.

| Schedule | 6 rounds or more | 7 | 8 | Late | Probes | Edges |
| --- | --- | --- | --- | --- | --- | --- |
| As it was | 1.12% | 0.279% | 0.038% | 0.029% | 13.3 | 94 |
| A: budgets of 1,024 and 4,096 in the third and fourth plans, not 512 and 1,536, and so on | 0.98% | 0.200% | 0.019% | 0.025% | 13.8 | 108 |
| B: half of a budget for first probes, not a quarter | 1.11% | 0.283% | 0.033% | 0.029% | 14.1 | 88 |
| A and B | 0.98% | 0.201% | 0.019% | 0.021% | 14.7 | 102 |
| **And from the fifth plan a dear side gets a quarter of the budget (db76c15)** | 0.86% | 0.134% | 0.011% | 0.018% | 15.4 | 117 |
| The same from the third plan | 0.74% | 0.121% | 0.014% | 0.019% | 16.9 | 127 |
| Instead, from the fifth plan each side finishes its shortest trails if the budget allows | 0.86% | 0.136% | 0.010% | 0.029% | 15.7 | 124 |
| A and B, with budgets twice as large again | 0.93% | 0.190% | 0.017% | 0.028% | 15.0 | 113 |
| A and B, with both sides moving from the second plan | 0.87% | 0.179% | 0.015% | 0.020% | 15.8 | 110 |
| Alone: a dear side gets the whole budget | 0.79% | 0.186% | 0.023% | 0.031% | 16.3 | 150 |
| Alone: a budget of 512 in the second plan | 1.13% | 0.289% | 0.038% | 0.030% | 14.1 | 100 |

Past the chosen row, the work of wider rounds costs as much time as the rounds that it saves.

## Processor time

The hunt along known legs was 22 to 26% of a profile, and the edge store 40%.

| Change | Scale | Legs hunted | CPU in µs, mean / median | Rounds |
| --- | --- | --- | --- | --- |
| **No hunt until both sides have met a busy account (0ce1fd5)** | 0.05 | 133 to 79 | 109 to 99 | The same |
| The same, on the new schedule | 0.4 | 325 to 201 | 203 to 179 | The same |
| Stopping the hunt when either side has run out of known legs | 0.4 | 92 | 169 | 3% more checks need a sixth. Dropped |
| **A quiet payer's side goes first, and the busy payee is sliced only if needed (d40531e)** | 0.05 | | 87 / 24 to 81 / 15 | 0.3% more, and the same tail |
| Likewise for a busy payer | 0.05 | | 77 / 13 | 1.3% more, and 6% more checks need a sixth. Dropped |

A hunt's least allowance also fell from 2,048 legs to 1,024. At 512 the tail was still the same, and probes rose by 1%.

## All together

| Ring checks | Seven rounds or more | Eight or more | Questions | Probes | CPU in µs, mean / median / p99.9 |
| --- | --- | --- | --- | --- | --- |
| Seed 9 at scale 0.4, before | 0.279% | 0.038% | 9.4 | 13.4 | 245 / 39 / 13,800 |
| After | 0.135% | 0.015% | 5.1 | 15.6 | 219 / 26 / 14,300 |
| Seed 4417 at scale 0.1, which was not used for tuning, before | 0.103% | 0.016% | 6.3 | 8.4 | 113 / 25 / 5,500 |
| After | 0.048% | 0.007% | 4.4 | 9.4 | 101 / 16 / 6,200 |

Each row is one run, and each pair ran side by side. The second pair has 400,000 checks after 100,000. "Before" already has the flat arrays, sent shard by shard, and its shares of rounds at scale 0.4 are
from the first table. So half as many checks come near the deadline, for a tenth less CPU on average and a little more in the tail. None of this was run at full size.

Flows were left alone. 0.03% of flow checks need a seventh round at either scale, which is now a sixth to two fifths of all that do.

## Ideas that were measured or reasoned away

| Idea | Why not |
| --- | --- |
| Confirm names beside the last round | The ring's last leg is learnt in that round, and its transfer lies on the shard of its id. So it cannot be asked for sooner, unless the answering node passes the question on, which is a hop too |
| Keep confirmed transfers on the asking node | A table of 65,536 hit on 22% of the reads. A ring's middle legs recur, but those at its ends do not, so it would hardly ever save the round |
| Slice steps to a millisecond, earliest deadline first | On the asking node, 1.4% of checks have a step over 1 ms, 0.1% one over 3 ms and 0.003% one over 10 ms. At 500 checks a second on a thread, steps over 3 ms hold it for about 0.2% of the time, and for less than one round takes |
| Expand at the node that answers | Not built. With 32 nodes it holds the next account one time in ten, and a round ends only when all of its probes have |
| Spread a hub's questions over its copies | Not built here. The router already moves a group's messages by the round trips that it sees |
| Go on with the answers that have come, without waiting for the slowest group | Not built. It is sound, since an unanswered trail is simply still open. But budgets are per plan, and only a real cluster could show whether it pays. It is what I would try next |
