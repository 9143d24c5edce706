# Crowds near a mule

This describes 0.1.0. [The check was rewritten](mules-in-memory.md) since.

## The problem

Flagging one of an identifier's 100,000 holders [overloaded a cluster](near-mule.md#a-crowd-under-load-the-first-try) at 8,000 transfers a second. Every
check cost 21 questions until the filter had read the crowd, and removing the flag left 100,000 stale leads until a new filter was built.

The first idea was never to expand a wide identifier, and to test the payee's own identifiers. It covers a payee who holds the identifier. It fails
for a payee who once paid a holder: that edge has only an account's key, so every check would have to look up each of its payee's neighbours. The
crowd's keys have to be in memory, and what can change is when they are read.

## Holders: read ahead, and switch

A sample of the events that give out identifiers finds the wide ones. Their crowds are read slowly, ahead of any flag, and kept
apart. A crowd counts while one of its holders is a mule, which is one comparison.

| Questions a check, in `MuleBenchmark` at seed 31 | Before | After (2a20efb) |
| --- | --- | --- |
| A holder has just been flagged | 21.5 | 1.4 |
| That flag has just been removed | 3.2 | 1.4 |

On five nodes at 8,000 a second, two runs with four such changes each had no timeout. They were at scale 0.005, and the earlier overload at 0.05. A crowd that
was not read ahead still costs 20 questions a check.

The sample was at first counted in each node's memory, so a node that built its filter from the shards knew of no crowd. Now the identifier's shard
stores it (62b7134), and nodes ask. Copying the list from a peer would not have helped when all start together.

## A busy payee: four tries at reading it after the flag

We took its neighbours to be too many to read ahead. All runs are `bench/crowds.py`, each made once.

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

## A busy payee: sketch it ahead

At 8,000 a second, 0.1 percent of five seconds is 40 transfers. So no wait much over 100 ms can pass, and a scan after the flag cannot be made to fit.
Only the last of these was built, so the others have estimates alone.

| Way | Why not, or why |
| --- | --- |
| Until the sketch comes, ask each of the payee's neighbours whether it touches the hub | About 30 questions a check, which had overloaded the second try. A neighbour that is busy itself needs a scan too |
| Hold the flag back until the nodes have read the hub | It suits any size, but transfers to the mule pass meanwhile, and every way of setting a flag needs the extra step |
| Sketches on the hub's shard, which checks ask | Memory grows only with a node's own edges, but three nodes would get a question from every check |
| **Sketches on every node, within a budget** | A flag changes one number, as for holders. A hub that finds no room is read after its flag |

With 4 bytes an edge in place of 2, a sketch should let a few wrong keys in a million through, where it was one in 700. So the exact keys went, with their
parts, their notes on the tape, and the new filter that clearing a hub called for.

The same sketch answers for the hub as a payee: the filter's keys are looked up in it, and the list stays unread. That has a price. A hub that had been read
whole found a later mule's neighbour in 2 questions. Now that takes one scan and up to 7, in `CrowdsTest`.

These are three runs of each commit in turns, on a quiet machine, with `bench/crowds.py --seed 9421 --scale 0.005 --rate 8000 --warm-up 35 --phase 5 --no-filters`. The nodes started with no stored filter.

| Timeouts in the 5 s after | 64a9ede | 62b7134 |
| --- | --- | --- |
| the high-risk transfers begin, some to the busy payee, of 250 | 57, 48, 39 | 0, 0, 0 |
| a holder is first flagged, in `bench` | 10,086, 1,695, 10,485. Two runs then refused until `bench` gave up | 0, 0, 0 |
| the busy payee is first flagged, in `bench` | 3,168 in the run that got there | 0, 0, 0 |
| it is cleared, in `bench` | 0 in that run | 0, 0, 0 |

- **Each new run still had one or two high-risk timeouts**, when the holder was first flagged. We did not trace them. By the code, the first transfer to the hub then
  looked up 100,000 keys in 13 rounds, and read a needless page in each. With 4 rounds and no pages (63e32a1), one run on a busy machine had none.
- **Brute force alone was too weak.** Of 13 faults planted in the new code, 400 random worlds caught 8. One showed a needless line. Three fail stories of their own, among
  them a filter that is ahead of its node while the sketch is not. Sharing one cursor between a search's two goals fails no test, and we found no input for which it should.

## Still open

- A flagged hub makes every check list its payee's links. Reading the customers of 2 million neighbours would spare most of that, at millions of reads on each node.
- Each part of a sketch scans the whole list, and each node asks for its own. For a hub of 14 million edges that is 27 scans a node.
