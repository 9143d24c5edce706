# Crowds near a mule

## The problem

Flagging one of an identifier's 100,000 holders [overloaded a cluster](near-mule.md#a-crowd-under-load-the-first-try) at 8,000 transfers a second. Every
check cost 21 questions until the filter had read the crowd, and removing the flag left 100,000 stale leads until a new filter was built.

The first idea was never to expand a wide identifier, and to test the payee's own identifiers. It covers a payee who holds the identifier. It fails
for a payee who once paid a holder: that edge has only an account's key, so every check would have to look up each of its payee's neighbours. The
crowd's keys have to be in memory, and what can change is when they are read.

## Holders: read ahead, and switch

Every node sees each identifier given out, so a sample of one in 64 finds the wide ones. Their crowds are read slowly, ahead of any flag, and kept
apart. A crowd counts while one of its holders is a mule, which is one comparison.

| Questions a check, in `MuleBenchmark` at seed 31 | Before | After (2a20efb) |
| --- | --- | --- |
| A holder has just been flagged | 21.5 | 1.4 |
| That flag has just been removed | 3.2 | 1.4 |

On five nodes at 8,000 a second, two runs with four such changes each had no timeout. They were at scale 0.005, and the earlier overload at 0.05. A crowd that
was not read ahead still costs 20 questions a check.

## A busy payee: four tries

Its neighbours are too many to read ahead for every such account. All runs are `bench/crowds.py`, each made once.

| Try | Run | Result |
| --- | --- | --- |
| Pages of 16,384 edges, with each check trying its payee's neighbours meanwhile (63fd7b5) | 2,000 a second, busy machine | 1,985 timeouts over 9 s |
| Four scans, indexed outside the lock (a230f87) | 8,000, quiet | Overload for 17 s, with alerts 15 s late |
| A Bloom filter first, for which checks wait (e2d0ab4) | 8,000, quiet | Flagging: 3,753 timeouts and no refusal. Clearing: overload for 10 s |
| A former hub's edges are not read (ac0f72d) | 2,500, busy | 1,162 timeouts, no refusal, alerts within 1.3 s |
| The same | 2,500, with the machine's load over 100 | Overload to the end of the run |

- **We blamed the lock, and that was not the main cost.** After the second try, timings inside the nodes showed the keys arriving in about 1.5 s. The slow
  checks meanwhile asked 32 questions each, to try their payees' neighbours by name. That fallback was meant to keep checks in time, and it was the overload.
  Waiting costs timeouts for as long as the wait lasts, but nothing builds up. So the wait had to be short, and polled slowly.
- **We expected the sketch within the deadline.** A scan took 40 to 150 ms on the busy machine, so it should have been near. Timeouts lasted over a second
  instead. Cold code and repeated questions are our guesses, and we did not trace it.
- **Clearing the flag was worse than setting it.** A former mule's key still counts as near, so each transfer to one of its payers went on to ask whether the
  hub had an edge to a mule, and many searches read its 2 million edges at once. We found that by reading the code, after two nodes had paused for 230 ms with
  full heaps. The filter knows the answer already. The benchmark had hidden it, since there the hub's answer was kept from an earlier row.

While a hub is flagged, a payee who held a wide identifier used to list all its holders. The filter now keeps which holders are also the hub's neighbours.
We expected that to lower the mean, and it stayed at 7.97 questions. The sketch took it to 3.9.

## Still open

- The last try has not run at 8,000 a second.
- A flagged hub makes every check list its payee's links. Reading the customers of 2 million neighbours would spare most of that, at millions of reads on each node.
- A node that builds its filter from the shards does not learn of wide identifiers that no mule or neighbour holds. An index of them on the shards would tell it.
