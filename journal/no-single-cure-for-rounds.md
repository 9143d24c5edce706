# No single cure for rounds

## The problem

At full size and 60,000 a second, [checks with many rounds caused 56% of the timeouts](sixty-thousand.md#what-it-showed), and the hunt along known legs took 8% of a graph node. The next step in the plan was to
[leave out the edges that no leg continues](the-whole-checks-tail.md#leaving-out-the-edges-that-no-leg-continues). A stale mark of that kind hides a ring, so we first ranked it against all other ideas.

## The method

`SearchBenchmark` judged the same 80,000 ring checks once for each variant, with the same modelled luck, on seed 7311 at scale 0.3. The known legs came from a million other checks and were then frozen, and the payroll hub was
thinned beforehand. Round trips had a heavier tail than the committed model's, as the machines do: 5 ms at the median, a sigma of 0.75, and one tick. `099b8caf` has that harness and the switches.

*Late* is over 90 ms from arrival. That is about 340 checks, and the unchanged search gave 0.423 to 0.446% in different builds, so differences under a tenth are noise. Each row is one run. An *oracle* is an idea with no cost and no upkeep, so its row is an upper bound.

Of the late checks, half found no ring, a third waited last for a ring's names, and a sixth for the strong walk. Nearly a quarter had passed the payroll hub.

## Each idea by itself

| Change | Late | Questions | Urgent | Probes | |
| --- | ---: | ---: | ---: | ---: | --- |
| None | 0.43% | 4.5 | 1.09 | 12.8 | |
| Oracle: no edge that no leg continues | 0.31% | 3.9 | 0.73 | 6.9 | Not built. The oracle was too keen, and lost 0.3% of the rings |
| The same, for cached lists only | 0.43% | 4.6 | 1.10 | 11.7 | Not built |
| Oracle: every node knows each account's legs to the nine hubs | 0.43% | 4.5 | 1.07 | 12.9 | Not built |
| Oracle: no round for names | 0.32% | 4.0 | 0.95 | 12.8 | A row lists its weak reasons, so it needs them |
| Oracle: the position is known at arrival | 0.32% | 4.5 | 1.07 | 13.0 | It lacks the newest legs, and so some rings. [Built in an exact form](#asking-ahead) |
| Oracle: the strong walk has a head start | 0.41% | 4.6 | 1.18 | 12.8 | The next row gains as much |
| **The strong walk is due after one round, not two** | 0.40% | 4.6 | 1.10 | 12.8 | Kept |
| Answers are taken as they come, and may end the search | 0.40% | 4.5 | 1.10 | 13.6 | |
| And a thin side goes on at once | 0.33% | 4.7 | 1.29 | 13.6 | It needs several rounds in flight inside the exact search |
| Every second round is urgent | 0.27% | 4.5 | 2.25 | 13.0 | Urgent packets are what the machines lack |
| Budgets eight times as large, longer first probes and two passes over cached lists | 0.39% | 4.7 | 1.09 | 24.8 | |
| A side of up to 1,024 units does not wait for a thin one | 0.41% | 4.6 | 1.19 | 13.3 | 14% fewer checks have six waits, but rounds are wider |
| No limit on work before the notice | 0.43% | 4.5 | 1.09 | 12.9 | |

**We had expected the marks to halve the tail, as at scale 0.1. They take off 30%,** for a stored format, a fourth kind of progress and 3 billion probes after an import. Marks for the cached lists alone, which the
earlier entry proposed, gain nothing. No idea does much better than a third, because the late checks are of many kinds.

Our first try at going on early let the budget grow with each part of a round, and made up to six times the probes. It also ended some searches while a round was waiting for the notice. Only the share of rings found showed that.

## Asking ahead

A head start cannot take its first answers until the transfer is saved, since the sides must not narrow each other before they know the recent legs. But it can *ask*. `Lookahead` probes the next legs of a thin side meanwhile.
When the search later makes a probe whose range such a guess covers, it gets that answer, cut to its range and with the recent legs added as ever. The search itself is unchanged, and nothing is pruned.

| Guesses | Late | Questions | Urgent | Guesses used |
| --- | ---: | ---: | ---: | ---: |
| None | 0.433% | 4.52 | 1.10 | |
| Whenever a round waits (`5747b2b5`) | 0.347% | 5.43 | 1.15 | 50% |
| Only for a later round's slowest answer | 0.429% | 5.18 | 1.13 | 34% |
| **Only until the transfer is saved** (`fa419b94`) | 0.350% | 4.84 | 1.10 | 63% |

We had hoped that the third row would give what going on at once did. We think that it fails because a guess made in the second round waits for a tick, where the third round's own question would not.
So part of that earlier gain was only from becoming urgent sooner. The gain should grow with the time that saving takes, as between sites, and shrink where the log is quicker than the model's 14 ms. We measured neither.

## The hunt

Three quarters of the rings that hunts found came within a search's first 1,024 legs, which were an eighth of all legs hunted. Much of the rest went on at a hub after the other half had run out. A hub keeps only 32 of its legs for
each class of amounts, so a leg between it and a smaller account is nearly always known from the smaller one's side.

| Hunt | Legs for each check | Rings that it found | Probes | Late |
| --- | ---: | ---: | ---: | ---: |
| As it was | 205 | 7,856 | 12.8 | 0.429% |
| **Until either half runs out** | 87 | 7,808 | 13.0 | 0.431% |
| And then 512 legs more | 103 | 7,822 | 12.9 | 0.426% |
| Earliest trail first | 195 | 7,878 | 12.7 | 0.428% |
| At most 4,096 legs for a search | 142 | 7,658 | 14.5 | 0.455% |

The first two rows took 120 and 100 µs for a ring check, in turns within one run. [An earlier entry](search-tail.md#processor-time) had dropped this very change because 3% more checks needed a sixth round. Here 1% more do.

A look-up also took its table's lock. At full size, finding inflated locks was 0.6% of a node, and a thread that loses its core while it holds one stops the others. Look-ups now take none, and give nothing if the table changed meanwhile. One thread cannot show what that gains.

## Bytes

A probe was nine whole longs, and an edge four. Both now use numbers of varying length. A ring check sends 2,025 bytes, where it sent 2,998.

## Mule checks

The strong search began at the ordinary one's first lead by a transfer, or else at its end. So a path of links was confirmed first and graded afterwards. Both now share a round.
Mule checks with five waits or more fell from 0.52% to 0.27%, and late ones from 0.052% to 0.028.

## At full size

A build with the shorter hunt, the guesses and the packing then held 60,000 a second for ten minutes, with about 0.05% timeouts. It lacked the earlier strong searches. It also had a new choice of copies and a new admission, and ran on other hosts,
so **we do not know how much of that pass is this entry's.** The hunt fell from 7.9% of four graph nodes' profiles to 4.5%. Rounds still caused 45% of the timeouts. [The roofline](roofline.md#the-checks-at-full-size) has the costs.

We have no comparison on a new seed. The machine ran out of memory in the first try, and the benchmark's own heap in the second.

## How we know that it is exact

`AgreementTest` and `HeadStartTest` compare with the oracle as before. The second now also lets guesses run eight rounds ahead of the log, with recent, late and void legs. `WantedTest` goes on listing from a covering
slice, cut among ties, and must get the band's own edges. We did not break the code to see them fail.

## What is left

- The payroll hub's thinned list serves only after the notice, and only from its shard. Following saved legs too would give its searches a round.
- A head start begins when its batch leaves, 3 to 4 ms after arrival. Now that it can ask ahead, beginning sooner would pay.
- Confirming a mule path's links takes 2% of a node in RocksDB. The links next to a mule are the same for many checks.
- Nothing here lowers the garbage. A fifth of a ring check's is trails, and [less garbage saved no time before](the-checks-cost.md#what-it-came-to).
