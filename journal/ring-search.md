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

## Rounds matter more than work

On 32 machines a round took 4 to 7 ms, and a check had about 60 ms. The schedule had been tuned for CPU, so I counted rounds:
at full size 1.1% of ring checks needed more than eight. Traces of those showed three causes. The budget started at 128 and only
doubled. A dear side waited while a cheap one went down a leg a round. And a first probe of 32 edges often left a few behind, which
cost a round of their own.

Seed 9 at full size, one node of 32, the 150,000 checks after the first 30,000, on a quiet machine. The last three rows each change
one thing in the third.

| Design | Over 8 rounds | Messages, mean | Probes, mean | CPU in ms, mean / p99.9 |
| --- | --- | --- | --- | --- |
| A budget that doubles (4ee28ae) | 1.098% | 6.2 | 31 | 0.40 / 29 |
| A least budget for each round, both sides moving, longer first probes (9bfcc3d) | 0.071% | 5.7 | 32 | 0.45 / 28 |
| And a sample of all listed legs between busy accounts (9992cda) | 0.053% | 4.9 | 22 | 0.31 / 24 |
| Probing known busy accounts first (in 9992cda, with `HURRIED_PERCENT = 50`; removed) | 0.094% | 4.9 | 20 | 0.31 / 26 |
| Least budgets that triple (8e844cf; kept) | 0.014% | 4.9 | 24 | 0.29 / 24 |
| None, but the 400,000 checks after the first 180,000 | 0.047% | 4.8 | 20 | 0.29 / 21 |

The second row was run as 9992cda with its sample switched off. The sample is the copy of hub-to-hub edges that I had turned down
above, but filled by the searches, so it needs no loading and no upkeep. With an object for each leg it saved questions and cost CPU
(0.31 ms against 0.24, at scale 0.4). With arrays, and a bit set in front of the map, it saved both. A full copy was not built.

What I got wrong:

- Most hard rings have eight legs and need the amount to fall by nearly 20% at each, so I expected a best-first order by amount to
  win. In a working copy at scale 0.4 it took the p99.99 of counted work from 40 ms to over 800. I think it starves the short
  trails, whose closing is what tightens the bounds.
- The wider rounds made a dense cluster a fifth dearer than `HostileShapesTest` allows. A late search's plans had grown so large that
  the sides no longer bounded each other in between. A cap on one plan mended that.
- Flows were never the trouble. Tracing eight chains at once (e451430) took their p99.9 from 6 rounds to 5, and left the
  p99.99 at 7.
- I thought checks in the long lane would time out behind a search between two regions, and tried four times as much work in the
  quick lane. On one machine at 8,000 a second, timeouts were 0.003% with that and 0.002% without, so it was never committed.

Still missed: the p99.9 of CPU at full size is 24 ms, not 20. In a profile at scale 0.4, 61% was in the edge store's slices.

## Learning once for the whole cluster

At full size on 32 nodes, checks were dear for about ten million transfers after every start, because each node had to meet the hard
rings itself. Nodes now send each other what they learn, copy a peer's legs when they start, and keep them in files (38c1004). For that the
legs moved into hash tables of fixed size, where a leg that closes a ring displaces the least used, in place of being forgotten all at once.

I hoped that pooled learning would also shorten the tail. It hardly does. On seed 9 at full size, one process that judged every second
transfer stood in for a cluster that shares:

| Checks | Legs known at the end | Probes, mean / p99.9 | Questions, mean |
| --- | --- | --- | --- |
| Before: a node alone, 150,000 after its first 30,000 | | 23.6 / 2,576 | 14.0 |
| The first 30,000 | 0.66 million | 105 / 15,252 | 25.7 |
| The next 150,000 | 1.58 million | 45.9 / 4,882 | 16.6 |
| The next 300,000 | 1.62 million | 23.0 / 2,534 | 13.7 |
| The next 300,000 | 1.65 million | 22.2 / 2,498 | 13.4 |

So sharing brings the plateau sooner, and leaves it where it was. The early rows are worse than a lone node's. That run had a tenth as many notices for
its checks, and I put it down to the payroll hub's survey, which took one step for each notice. Each step now starts the next, and the
hubs worth a survey are stored too. The time to warm up has not been measured on a real cluster here.

Storing a leg makes it a fact that outlives the process, and the confirming read checks only that names meet. Review found one way for it
to be false: a restored cluster keeps the old keys and gives later positions to other transfers, so a file carried over could cite a
transfer that is not there. Each file now names its cluster. Dead ends are not stored, since a stale "no" would hide a ring.

## The last fifth of the tail

Still 22 ms at p99.9, on a shared machine, where the old code once measured 52 for the work that takes 24 on a quiet one. Checks over 15 ms have 6 to 8 rounds,
and half find no ring. In checks of over 1,000 probes, about three quarters of the probes go to lists of under 64 edges, and over 90% of those come
back empty. A profile gave 54% to the store's slices, 19% to the hunt along known legs, 7% to learning them, and 6% to the codecs.

These were switches in a working copy, and the losers were never committed. Seed 9 at full size, 100,000 checks after 200,000. Each variant had its own copy of the
known legs, and they took turns in blocks of 5,000 checks so as to share the noise. The unchanged code ran twice.

| Change | Questions, mean | Probes, p99.9 | Over 6 rounds | CPU in ms, mean / p99.9 |
| --- | --- | --- | --- | --- |
| None | 13.45 | 2,448 | 0.55% | 0.283 / 22.5 and 0.287 / 22.8 |
| A full shelf turns an unproven leg down at once (kept) | 13.45 | 2,448 | 0.55% | 0.273 / 21.4 |
| A probe's new trails in order of time (kept) | 13.09 | 2,434 | 0.51% | 0.282 / 22.8 |
| By amount, furthest from the judged one first | 13.62 | 2,518 | 0.59% | 0.302 / 25.7 |
| By amount, nearest first | 13.73 | 2,617 | 0.58% | 0.308 / 27.1 |
| A quarter of the budget on first probes, not half (kept) | 12.69 | 2,404 | 0.54% | 0.283 / 23.2 |
| Three quarters | 14.31 | 2,891 | 0.59% | 0.295 / 25.6 |
| Touching directories and filters for a whole question first, so that cache misses overlap | 13.45 | 2,448 | 0.55% | 0.286 / 23.0 |
| And the lists' first and last entries | 13.45 | 2,448 | 0.55% | 0.279 / 21.8 |
| An eight-way search in a list, for the same reason | 13.45 | 2,448 | 0.55% | 0.292 / 23.6 |
| A quarter of the hunt | 14.11 | 2,448 | 0.55% | 0.263 / 22.5 |
| Hunting from the second round | 13.39 | 2,448 | 0.55% | 0.300 / 23.2 |
| A side counts as lopsided at 16 times, not 4 | 13.47 | 2,467 | 0.55% | 0.286 / 23.0 |
| Further slices for 32 trails at once, not 8 | 13.45 | 2,448 | 0.55% | 0.283 / 23.1 |

The three that were kept (0f1828e) did not run together at full size. On a new seed at scale 0.1 they save 7% of the questions, and the CPU
is the same within the noise.

- I expected overlapping the cache misses to be the large gain. It gave 3% for a second way through the store, and was dropped. A
  question in the tail has only about three probes to overlap.
- Choosing first probes from a quarter or a sixteenth of the shards should have packed them into fewer questions. It saved none, and raised the p99.9 of probes
  by a quarter. That the order mattered so much is what led to sorting by time.
- In that run the variants shared one set of known legs and judged the same transfers, so each found the rings that another had just learnt. It
  showed 19 ms at p99.9, which is no result. It does show that with those rings known, about 1,850 probes remain at p99.9.
- Sampling only legs into accounts with at least 32, 256 or 2,048 next legs gave 13.34, 13.05 and 13.29 questions against 13.55, with the
  same p99.9 of probes within 2%. It needs a second set of marks, and was dropped.

## Under 20 ms

On a quiet machine at full size the code so far took 24 to 29 ms at p99.9. Earlier profiles had mixed all checks. This time I kept only the
samples that fell inside the dearest 0.4%: half were in the store, 11% in learning legs, 11% in the hunt and 10% in filing trails. A loop in C showed
what the store waits for. A load from the mapped files took 430 ns alone, and 66 ns when sixteen were issued together.

Seed 9 at scale 0.28, which gives a shard three runs as full size does, and the 150,000 checks after 30,000. The machine was overloaded, so
variants ran side by side, and only the ratio to the one beside is given. Losers without a commit were switches in a working copy.

| Change | Probes, p99.9 | CPU, p99.9 |
| --- | --- | --- |
| None | 1,550 | |
| One search for each bucket, a branch-free search within a zone, and no look at recent edges outside the band's time | 1,550 | -10% |
| And touching a question's lists first, through the usual accessors | 1,550 | -6% |
| Instead, noting the addresses and loading them in one tight loop (35aee1e) | 1,550 | -7% more |
| Thinned lists know when each payment is first followed (ad51a8e) | 1,300 | -8% |
| 32 unproven legs of a kind, not 16, and a search stops offering legs after 128 refusals (7762271) | 1,180 | -7% |
| A slice merges its buckets, instead of reading each up to a moving cut (1e7b8a3). Kept since it is simpler, and gives the edges in order | 1,180 | Same |
| A ring's last missing leg is listed from one end only (2a45522) | 1,130 | -3% of counted work |
| Lost: also a third of the budget on first probes, and shorter ones (in 2a45522). 2% more questions, and 0.29% over six rounds against 0.25% | 1,170 | -5%, with the row above |
| Lost: shortest trails first, not oldest | 1,590 against 1,550 | +7% |
| Lost: a dear side gets 40% of the cheap side's work. 0.39% over six rounds against 0.29% | 1,350 against 1,550 | -2% |
| Lost: 40 unproven legs and four times the hunt. The mean rose by 12% | 1,320 against 1,550 | -4% |
| Lost: stopping after 32 refusals | 1,260 against 1,170 | Same |
| Lost: copying edges in bulk in the codec | Same | Same |

- I had concluded above that overlapping the misses was worth only 3%. The likely reason is that each touch went through some forty instructions of
  checks and decoding, so that few loads were in flight at once. With the directories loaded ahead, a slice no longer asks the runs' filters.
- In traces, most dear checks with no ring still began at the payroll hub. The salaries that the thinned list kept were followed by some leg, but
  later than the other side could use. The bound must be the time of that side's last listed legs, not of its cursor. With the cursor, `DeadEndsTest` fails.
- Not built: prefetching for a whole message instead of one question. The loads are still 16% of a dear check.

Then at full size on a quiet machine, on two new seeds, taking turns with the old code. The benchmark's workload, warm-up and accounting are unchanged.
Its graph only passes the new prefetch on to the store.

| Seed | Commit | Probes, mean | Questions, mean | Rounds, mean | CPU in ms, mean | p99.9 in each run |
| --- | --- | --- | --- | --- | --- | --- |
| 5281 | 64a9ede | 21.0 | 12.85 | 1.62 | 0.36 | 28.7, 25.7, 26.6 |
| 5281 | 1e7b8a3 | 19.4 | 12.41 | 1.62 | 0.28 | 17.3, 17.5, 16.8 |
| 7723 | 64a9ede | 21.7 | 13.01 | 1.61 | 0.31 | 25.9, 25.1, 23.7 |
| 7723 | f7b2431 | 19.2 | 12.45 | 1.61 | 0.25 | 16.7, 14.4, 15.7 |

## Two unconnected regions: not solved

`RegionsBenchmark` pays from one copy of the graph into another. At 75 million transfers each, 43 of 300 checks were still
running after 10 s. Neither memory is of use in it: there is no ring to learn from, and the providers pass on what they get.

I considered a cheaper first pass that ignores distinct accounts, and spreading one search over the nodes. Both still probe
every account that one side reaches, which I put at millions, so they move the limit without removing it. Connected
components would be joined by the very first such transfer. None of these was built.

What I changed is the behaviour at the memory bound. The first version went on by plain depth-first search, which would list
a hub again for every trail that reaches it. Now it keeps dominance at busy accounts and forgets only quiet ones. The limit
is stated in docs/known-issues.md, with the one remedy that was measured to work: a window of a day brought all 300 under 1 s.

Later I did measure three ideas, as switches that were never committed: 100 checks on seed 31, with 150 million transfers in each copy.

| Idea | Over 1 s | Stopped at 10 s |
| --- | --- | --- |
| None | 8 | 7 |
| A first pass that ignores distinct accounts: any earlier trail may cover a later one | 8 | 6 |
| Late in a search, only the shortest open trails of the cheaper side, so that the limit of eight legs ends it from both ends | 8 | 7 |
| Ten times the trails before one side stands still | 9 | 7 |
| The last two together | 8 | 7 |
| All three | 8 | 6 |

The checks fall into two heaps, under 0.1 s and over 10 s, with little between. None of the ideas moves more than one
check across, though stopping at 10 s hides any gain beyond that. I think what is left is not reading the region at all, which would take an
index of reachability kept by the writers.

### Keeping them out of the way

Reading the code against the promise that such a search delays no other showed three faults. It shared one thread with the checks of 10 to 100 ms, on
every node that it asked. It kept its room for hours, so a search of a second waited behind it and missed its 5 s. And each search that waited for
a room held up to 30 MB outside any limit.

| Option | Outcome |
| --- | --- |
| Order the long lane by least work done | Not built. One step of a large search cannot be interrupted, and a round waits for the slowest of all the nodes that it asks |
| A newcomer takes the room of the search that has done most | Not built. Under steady arrivals that one would start again for ever, and never raise its alert |
| A thread for large searches, and rooms for each of three sizes. A search that waits forgets its trails (c14633e) | Chosen. It starts again at most once for each size |

The gain was shown in the simulator, and not measured on real nodes. Ingest still refuses past 256 old checks. A search is only known to be
endless after seconds of work, so a steady flow of them cannot be told from a backlog that threatens every alert.

## Colliding keys

A false join is caught by name and leads to a second search on names. The opposite case, two accounts of one ring with one
key, looks like a repeated account and is missed. I looked twice for a way to close it that costs the usual check nothing.

| Option | Why not |
| --- | --- |
| Read the names at each repeat that the search rejects | Repeats are the usual case: every trail that returns to a hub is one. Worse, the bounds end a search because both sides hold one key, before the edges in question are listed. They would have to do without that, and the prototype that did ran for over 5 s |
| Give each account a key of its own when it is first written | The payer's shard needs the payee's key, which another shard rules on. That is a read across shards in every write, before the notice |
| Only detect collisions, at the writer, and search by name where there is one | It needs a record of each key's name, and a read of it for both ends of every transfer on all three copies |
| Keys of 128 bits | A third more bytes in every edge, and still a chance |

The case of exempt accounts looks easier, since a shard knows the exempt names under a key. But it has to know that no *other* name
has edges under that key, and an account that only transfers have mentioned is recorded nowhere by key.

| Option | Why not |
| --- | --- |
| List exempt accounts' edges after all, and screen rings by name | Sound, but every search then goes through the hubs that the operator exempted, and each ring through one starts it again |
| Read the transfers of an exempt key's edges once, then watch the names in notices | Sound, and needs no new format. It is 2 million reads across shards for one hub, after each flag and each start, and searches must list the hub until then. It leaves the other case open |

None was built. The docs state the chance, 2^-64 for a pair.

## Checking the tests

Five faults were put in on purpose. A plain visited set, dominance with one family, and the missing replay were caught. A known
leg above the judged position and a thinned slice that hides its remainder were not, so each got a test.

## Earlier figures

From `SearchBenchmark` on seed 9, which was also used for tuning, at full size unless a row says otherwise. Each row is one run. A message is all that one
round asks of one of ten nodes.

Cells are mean / p99 / p99.9 / p99.99 for each check. The first table is of commit `8e844cf`, where each node learnt alone.

| Checks | Probes | Messages | Rounds | CPU, ms | Over 8 rounds | Over 15 ms |
| --- | --- | --- | --- | --- | --- | --- |
| Ring, a node's first 30,000 | 56 / 795 / 4.4k / 41k | 5.5 / 44 / 63 / 190 | 1.7 / 6 / 8 / 21 | 0.59 / 9.8 / 43 / 234 | 0.086% | 0.54% |
| Ring, the next 150,000 | 24 / 436 / 2.6k / 5.9k | 4.9 / 41 / 58 / 71 | 1.6 / 6 / 7 / 9 | 0.29 / 5.5 / 24 / 49 | 0.014% | 0.25% |
| Flow, the same 150,000 | 0.03 / 0 / 9 / 10 | 1.0 / 1 / 9 / 11 | 1.0 / 1 / 5 / 7 | 0.004 / 0.02 / 0.2 / 0.3 | 0.001% | 0 |

The first row includes the wait for the payroll
hub's survey.

Later code was measured only while other work shared the machine, which can double the CPU times. The counts do not depend on that.
A question is all that one round asks of one of the 256 shards. Cells are mean / p99 / p99.9.

| Ring checks, after 200,000 others | Commit | Probes | Questions | CPU, ms |
| --- | --- | --- | --- | --- |
| Seed 9 at full size: 100,000 on a node that has copied its legs, with all live transfers inserted beforehand | `38c1004` | 22 / 408 / 2.4k | 13.5 / 289 / 724 | 0.28 / 5.3 / 22 |
| Seed 31, not used for tuning, at scale 0.1: 200,000, with `-Dnodes=2 -Dstores=8` | `38c1004` | 9.8 / 77 / 832 | 7.1 / 74 / 446 | 0.13 / 1.6 / 9.1 |
| The same, with the three changes that were kept | `0f1828e` | 9.1 / 66 / 840 | 6.6 / 63 / 429 | 0.13 / 1.6 / 8.6 |

The first of these rows is from a variant of the benchmark that is not in the repository.

These runs have the narrower rounds of commit `9992cda`, and show what changes the cost. They are the same 150,000 checks.

| Ring checks | Probes | Rounds | CPU, ms | Busiest of ten nodes, over the mean |
| --- | --- | --- | --- | --- |
| Default rules; the two largest hubs have 5% of the traffic each | 22 / 440 / 2.3k / 6.4k | 1.6 / 6 / 8 / 9 | 0.31 / 5.7 / 24 / 58 | 1.28 |
| One hub has 11% of the traffic (`-DhotHub=true`) | 23 / 435 / 2.3k / 6.9k | 1.6 / 6 / 8 / 10 | 0.29 / 5.2 / 22 / 47 | 1.30 |
| A window of 7 days (`-DwindowMicros=604800000000`) | 8 / 63 / 1.0k / 4.9k | 1.2 / 4 / 7 / 9 | 0.11 / 1.1 / 9.8 / 35 | 1.37 |

The last column counts the probes and edges that a node serves. Checks themselves go to nodes by position, not by account.
