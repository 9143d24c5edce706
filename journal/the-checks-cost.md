# What the check loops spend, and how little of it is waste

## The problem

At full size the check loops took 557 µs for each transfer, a third of all, and a transfer made 215 KB of garbage. On five nodes they took about 150 µs of
the added cost. We set out to halve both, and did not come near it.

| Share of the check loops | Full size, 20,000 a second | Five nodes, scale 0.01 |
| --- | ---: | ---: |
| Reading transfers from RocksDB for evidence, 0.7 a transfer | 25% | 27% |
| The edge store: prefetching and slicing | 19% | 17% |
| Sleeping and waking | 11% | 5% |
| The hunt along known legs | 11% | 8% |
| Filing and narrowing trails | 8% | 12% |
| Scans of reference data, for paths to mules | 5% | 4% |

We had listed codecs, closures and the objects of each question as suspects. Encoding was 2%, and no class of the routing had more than about 1%.

## What was kept

Garbage is from `SearchBenchmark` on seed 9 at scale 0.2, for the 150,000 checks after the first 100,000, and repeats to within 1%. Each row includes those above it.

| Change | KB for each ring check |
| --- | ---: |
| Before | 91 |
| Thinned lists in pages. Each notice that added a payment had copied a hub's whole list, which was 12% of the garbage | |
| Encoding through a buffer that the thread keeps. Kryo had doubled a fresh one up to each size, 10% or more | |
| An answer holds the slices themselves. They had been copied into one array and out again, 8%. With the two above, and smaller lists of loads to prefetch | 69 |
| A round tries to join before it files its trails, a hunt makes no trail that is outdone, and the maps start small | 62 |
| A slice grows in the thread's buffer | 60 |

Probes and rounds did not change. A quarter of what is left is the `Trail` that each listed edge becomes, though only one in eight is ever probed. Keeping
edges in columns until then would mean rewriting the exact part of the search for about 4% of the loops' time, and was not tried.

### A cache of transfers

A read costs RocksDB about 100 µs on a busy machine and 250 on the small virtual ones, where a loop that does nothing else needs 16. More than half of that
is spent even when the block is cached. We take it for cold code and cold tables, since a node makes only a few hundred such reads a second.

So the node that answers keeps what it has read. An earlier trial at the asking node had hit on 22%, and was dropped because it seldom saved a round.
The answering node sees every asker's reads of its own shards. On five nodes 34% of the reads hit after 80 s at 6,000 a second, and the share was still rising.

It will not go much higher, because a ring's ends are new each time. Of the rings of 500,000 checks at scale 0.2, the last third:

| Leg | In each ring | Never read before |
| --- | ---: | ---: |
| The payee's | 1.00 | 0.79 |
| The payer's | 0.97 | 0.69 |
| Those between | 1.92 | 1.10 |

## What it came to

Five nodes on a quiet machine of 32 cores, at scale 0.01 on seed 31 and 25,000 a second, in the first minute after a start. `5225b3c` took turns with itself without
these changes. Each cell is the median of three runs and their range, with a profiler on one node.

| For each transfer | Without | With |
| --- | --- | --- |
| Garbage of all threads | 96.6 KB (96.1 to 96.8) | 75.9 KB (74.7 to 77.0) |
| RocksDB's share of the check loops | 22% (21.9 to 22.7) | 18% (17.8 to 20.0) |
| The check loops | 159 µs (153 to 169) | 156 µs (150 to 158) |

**So a fifth less garbage saved no time that shows.** We had guessed 10 to 15%. An allocation is a write to memory that the processor fetches ahead, and the loops wait for reads.

At full size and 30,000 a second, `5225b3c` spent 17% of its check loops on reading transfers, where 25% had gone. Most of that is now for blocks that are not cached.
The loops still took 582 µs and a transfer made 206 KB of garbage. That run is no fair pair to the first: it also had the head start, and a node was being rebuilt.
Of its garbage 47% was the check loops', and 18% was trails.

## What did not pay

These were switches in a working copy, and were never committed. Where a row gives times, a coin chose the variant for each slice or hunt within one run, so the machine's load fell on all alike.

| Idea | Outcome |
| --- | --- |
| Once a bucket is read twice, load its next 16 edges together | A slice took 2,217 ns for 2,238 |
| Count what lies beyond a cut by zones alone, without reading entries | 2,155 ns for 2,238, which is 0.4% of the loops, for a looser count |
| A known leg's rough amount and time in its tag. A lookup reads 21 legs to find 3 | 175 ns for 203 for each leg of a hunt, but both with tags four times as wide. Beside the old table, the hunt's share of a profile was the same |
| Load the tags of the next eight trails of a hunt together | 224 ns for 203 |
| Do not ask again whether a hunt's account is busy, and compare known legs without a branch | 190 ns for 193 |
| Hunt half as far at first, and a quarter as far late in a search | A third less hunting, but 6% more probes and 12% more edges, and the same time |
| Count amounts within an eighth as the same in a hunt, not within a thirty-second | 2% less hunting, and 2% more probes |
| Follow known legs nearest first, so that rings would share more legs | 2.60 new legs in a ring either way |

Most of these tried to hide cache misses. A probe or a lookup is a chain of four or five that depend on each other, and the store's prefetch has already
taken what a batch can give. Half of the slices' time goes to the 9% of probes that meet a list of over 1,000 edges, at 130 to 400 ns for each edge read.

The cost is also spread evenly over the kinds of check. Those that end after one round are 66% of all and 11% of the search's time. The 1.7% that need five rounds or more take 45%.

What is left to try is larger. A table from position to names, outside RocksDB, would make a confirming read one small read of the disk, and needs a new stored format.
And narrower rounds would save a fifth of the edges, [at the price of the tail](search-tail.md#rounds).
