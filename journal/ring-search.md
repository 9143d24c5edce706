# Making the ring search fast without making it inexact

**Problem.** An earlier C++ prototype had settled the algorithm: a lazy search from both ends, with bounds from the other
side and dominance by representative sets. It spent 86 ms at p99.9 at full size, and never inserted its live transfers. The
aim was 20 ms. The Java version of the same algorithm (08207de) agreed with the oracle on its first run. On the real store
it took 29 ms at p99.9 at scale 0.05, and 150 ms at 0.25. A probe costs it 4 to 5 µs, mostly cache misses in the store.

All rows but the prototype's are from `SearchBenchmark` on seed 9, scale 0.4, on a busy shared machine. The prototype had
another generator, so its rows give only the order of size. Cells are mean / p50 / p99 / p99.9 / max.

| Design | Edges | Probes | Rounds | CPU, ms | Over 100 ms |
| --- | --- | --- | --- | --- | --- |
| Prototype, 150M transfers | 419 / 21 / 7.3k / 51k / 533k | 47 / 2 / 784 / 6.8k / 72k | 1.7 / 1 / 8 / 12 / 16 | 0.16 / 0.01 / 2.5 / 18 / 292 | |
| Prototype, 1.5B | 1.3k / 21 / 20k / 160k / 787k | 162 / 2 / 2.1k / 24k / 181k | 2.0 / 1 / 10 / 13 / 17 | 0.62 / 0.01 / 8.0 / 86 / 600 | |
| The same algorithm here, 600M | 542 / 23 / 8.8k / 70k / 465k | 96 / 3 / 1.1k / 16k / 170k | 2.0 / 1 / 9 / 16 / 82 | 0.94 / 0.04 / 13 / 137 / 1176 | 0.17% |
| With known legs, after 200,000 checks | 202 / 23 / 1.8k / 25k / 610k | 49 / 3 / 290 / 6.3k / 203k | 1.7 / 1 / 8 / 13 / 90 | 0.47 / 0.04 / 3.9 / 52 / 1711 | 0.08% |
| And dead ends, after 200,000 (8d9bf59) | 91 / 22 / 1.5k / 8.9k / 81k | 17 / 3 / 266 / 2.1k / 28k | 1.7 / 1 / 8 / 10 / 21 | 0.23 / 0.04 / 3.5 / 19 / 185 | 0.003% |

## Known legs

79% of the CPU went to checks that found a ring, so I printed the rings of the dearest ones. The same few legs kept coming
back, and many ran through an ordinary account between two hubs: a salary that one employee passed on to a provider. A copy
of the hub-to-hub edges would not hold those, and one fed by notices would lack old edges after a restart. Whole remembered
chains would not combine with each other. So I built neither, and kept single legs from found rings instead. The searches
themselves choose which ones matter, with no threshold of degree.

The hunt along them is kept apart from the real search, so it can use a rough visited test and cannot cause a miss.

I expected this to settle the tail. It halved the mean and left the maximum where it was.

## Dead ends

What remained was nearly all "no ring" through the payroll hub. One search made 33,247 probes of employees and got 42 edges
back. Only 1.4% of the hub's 2 million payments are followed by any leg.

| Option | Outcome |
| --- | --- |
| A label on every edge, kept by the writers | Not built. It adds reads across shards to every write, before the notice |
| Remembering empty probes at the searching node | Not built. It saves the probes, but the hub's list is still shipped |
| Joining at the shard | Not built. The cost is in probing the far ends, which lie on other shards |
| A thinned list at the hub's shard, made when searches have paid for it | Chosen |

A remembered "no" can go stale, unlike a remembered leg. It is safe here because every node sees every transfer in a notice
before it answers at that position, and because a survey replays the legs announced while it ran. With that replay taken
out, `DeadEndsTest` fails. Allowing lists that keep a third of their edges thinned no further hub.

## Tuning that did not pay

Seed 2, scale 0.25, the second 200,000 checks, with both memories. These were switches in a working copy, and were never
committed. CPU times were too noisy to compare, so the cost is counted: 4 µs a probe and 0.25 µs an edge.

| Change | Mean, ms | p99.9, ms | Mean rounds |
| --- | --- | --- | --- |
| None | 0.083 | 8.4 | 1.65 |
| Keep only legs between two busy accounts: half the memory (kept) | 0.083 | 8.3 | 1.66 |
| Keep all legs of a ring | 0.083 | 8.3 | 1.65 |
| Three times the legs on a shelf, and four times the hunt | 0.081 | 8.0 | 1.65 |
| Hunt before every round | 0.082 | 8.2 | 1.64 |
| Count a probe as 16 edges, not 8 | 0.080 | 7.9 | 1.67 |
| Equal budgets for both sides | 0.084 | 7.8 | 1.65 |
| Budgets by the square root of the sides' costs | 0.082 | 8.4 | 1.65 |
| A quarter, or three quarters, of the budget on first probes | 0.085, 0.087 | 8.9, 8.2 | 1.65 |
| First probes of 12 edges | 0.085 | 9.3 | 1.69 |
| No twins in the first round | 0.075 | 8.3 | 1.94 |
| No backward twin in the first round (kept) | 0.079 | 8.3 | 1.66 |

## Two unconnected regions: not solved

`RegionsBenchmark` pays from one copy of the graph into another. At 75 million transfers each, 43 of 300 checks were still
running after 10 s. Neither memory is of use in it: there is no ring to learn from, and the providers pass on what they get.

I considered a cheaper first pass that ignores distinct accounts, and spreading one search over the nodes. Both still probe
every account that one side reaches, which I put at millions, so they move the limit without removing it. Connected
components would be joined by the very first such transfer. None of these was built.

What I changed is the behaviour at the memory bound. The first version went on by plain depth-first search, which would list
a hub again for every trail that reaches it. Now it keeps dominance at busy accounts and forgets only quiet ones. The limit
is stated in docs/search.md, with the one remedy that was measured to work: a window of a day brought all 300 under 1 s.

## Colliding keys

A false join is caught by name and leads to a second search on names. The opposite case, two accounts of one ring with one
key, looks like a repeated account and is missed. Catching it would take a read by name at every repeat that the search
rejects, for a chance of 2^-64 a pair. The docs state it instead.

## Checking the tests

Five faults were put in on purpose. A plain visited set, dominance with one family, and the missing replay were caught. A known
leg above the judged position and a thinned slice that hides its remainder were not, so each got a test.
