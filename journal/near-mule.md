# Near a mule: a local filter that only prunes

This describes 0.1.0. [The check was rewritten](mules-in-memory.md) since.

## The problem

`near_mule` asks whether anything within two steps of the payee is flagged, as of the transfer's position. The answer is
mostly no, and a plain search proves that by visiting every neighbour's neighbours. Any of the three accounts may have
millions of edges, and flags change under load.

## What was chosen

One search confirms every step by name. A filter in each node's memory only prunes it, so a stale entry costs time and
never a verdict. The figures below come from `MuleBenchmark`, on a machine so loaded that only the counts
of questions and rounds should be trusted closely.

The first plan sent the filter's changes through the log, with a watermark of their own. It was not built. Every node already
sees every event, so it can keep its own filter with nothing stored ([that changed](storing-the-mule-filter.md)), and flagging a hub cannot hold up the notices. The price
is that each node repeats the same background reads.

A second, unfiltered search for checks older than the filter was not built either. Reads take a range of positions instead,
so a filter can be built from any floor. That one mechanism serves late checks and sheds removed mules.

## Options measured

| Option | Questions a check | Rounds | CPU µs |
| --- | --- | --- | --- |
| Neighbours by name, with their exemptions and links (chosen) | 1.3 | 1.2 | 20 to 26 |
| Neighbours by key alone (`hubEdges` 0) | 13.6 | 3.3 | 134 |

Both rows are from scale 0.01, seed 11. Keys alone are cheaper to load, but a key cannot be left out as exempt, since another
account may share it. So every merchant that a mule paid becomes a lead, and the payee's customer and identifiers must be
listed each time. That run began with a stale hub in its filter, but one at scale 0.002 without it also gave 13.6. Keys alone
remain the method for a mule that is a hub, whose millions of transfers are not worth reading.

Scanning a payee with 2 million edges for each check (`busyEdges` unlimited) raised the mean to 55 µs with only one transfer
in 3,000 going there. With the kept answer the mean was 18 µs with one in 31 going there.

## Wrong guesses and failures

- **The row read was not the main cost.** The first version (201d676) read the payee's facts for each check, and took 19 to
  39 µs at scale 0.002. Skipping that read where the filter allows (d338ffe) gave 20 to 44 µs, and doubled the reads to build
  a filter. A profile showed why: it now scanned the edges of exempt merchants before learning that they were exempt.
  Looking for the exemption first on lists of over 128 edges (64c8995) took scale 0.001 from 22 to 27 µs down to 14 to 18.
  The aim of a few microseconds was missed. In that profile, finding and scanning edge lists was the largest part. Whether
  skipping the read pays when the facts no longer fit in memory has not been measured.
- **Removing a flag was dearer than setting it.** With 4,000 holders of an identifier left stale, the mean went to 21
  questions, because searches refuted them one by one. A search that has asked 256 questions now starts again on a fresher
  filter if one is being built, which gave 2.1.
- **The fresher filter began one notice too late.** Its floor was the end of the notice that held the removal. A check in that
  notice lay below it and walked 2 million stale neighbours, in 31,343 rounds. With the floor at the removal itself
  (0600a73) the worst check took 118.
- **Filters were rebuilt for nothing.** Searches that ran ahead of the filter counted as misled by it. At 100 flags a second,
  background work took 169 µs a check; not counting those searches (0600a73) made it 14. These two comparisons changed the
  seed too, from 11 to 12.
- **Kept answers could starve each other.** They were first evicted by least recent use. The comparison with brute force,
  run with tiny limits, found checks that never ended, as their accounts were evicted before being read whole. Now a full
  store stops reading, and the search scans.
- **A remembered exemption outlived its removal.** A late check on a restarted node read "exempt" from before a removal that
  the node had never seen, and a later check trusted it. The same comparison caught this before it was committed.

## Rounds on many machines

With a round of 5 ms, the slowest ordinary checks were those over two identifiers: seven rounds, each waiting for a yes that nearly
always comes. Asking the next step's questions along with the link took the p99.9 from 7 rounds to 5, with as many questions. The
answers wait in a map under their question, so the order in which steps are confirmed did not change.

## A crowd under load: the first try

The benchmark had shown that flagging a holder of a wide identifier costs every check 20 questions for a while, and I had read its
rounds and not its sum. On a real cluster at 8,000 transfers a second that was an overload: alerts came 13 s late, and ingest refused.

I guessed that the checks starved the filter's own reads. So I rationed the leads that no filter picked, and made the other checks wait
with a growing delay (11c8801). At 2,500 a second on a busy machine, that gave 4.8% timeouts and refusals, where the old way gave 0.04%
and none. I took it back without having run it at 8,000. Either way the checks need the crowd's accounts, and reading those takes
seconds. Holding the flag back until the filters have read them would avoid that, and was not built. [Crowds](mule-crowds.md) has what was.

## Still open

A waiting search polls, because `Reads` has no timer. On a local shard the polls are not paced by the network.
