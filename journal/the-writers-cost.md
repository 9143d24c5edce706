# What storing a live transfer costs

Since this was written, rising keys have moved into [packs](packs.md), and then into [plain files](plain-files.md).

## The problem

On five nodes the writers took 80 µs for each transfer and RocksDB's own threads 70, where the [roofline](roofline.md) allows about 15 and 5.
All figures here are CPU time on a machine that other work kept at a load of 40 to 110, from one run each. Trust ratios of two or more, and counts.

## The writer

One of five nodes, at scale 0.002 and 4,000 transfers a second, under `perf`:

| Share of the writer | Before |
| --- | ---: |
| Entering facts into the memtable, a few at a time and with cold caches | 37% |
| An iterator for each alert, to learn whether it opens a case | 21% |
| Edges and the ruling on the id | 13% |
| Case ids | 4% |

We had expected the two SHA-256 for each id to matter. They were under 1 percent. Now there is one anyway.

- **Every table is staged**, as ids and reference facts already were. The writer appends to a list, and the sorting thread enters 2,048 facts at once.
  The price is that a crash keeps any part of the unflushed facts, where it used to keep a prefix of the batches. Nothing had relied on the prefix, since
  the replay writes all again, and the simulator's store now loses half of all such facts.
- **An alert reads nothing.** The reader of the feed of cases already confirmed each opening, for the sake of rebuilt copies. So the writer may guess, from
  a table of the cases that it saw last.
- **RocksDB gets whole slices.** On small virtual machines `WriteBatch.put` took more than the memtable did, 1.5 percent of a node against 1.3. A slice is
  now laid out in Java and crosses JNI once.

That node's writer went from 32.7 µs for each transfer of the cluster to 17.3, and 2.9 on the sorting thread. The log's flat batches came in between, and have a
share in that. What is left is spread thin: an eighth is waking up, and no other item has more.

Not done:

| Idea | Why not |
| --- | --- |
| One put for a row | It changes the stored format, and a staged put costs under 1 µs |
| The filter of ids after a restart | Rebuilding it reads 150 million keys, to save about 1 percent of a core at full size |
| Reporting to the leader before storing an entry's rows | They now take tens of microseconds an entry, beside a tick of 2 ms |
| Loading the heads of all an entry's lists ahead, so that the misses overlap | Built: 0.46 and 0.44 µs a row of an import, against 0.48 and 0.44. Dropped |

## RocksDB's threads

At scale 0.002 they took only 4 µs on that node, so the cost had to come from the store's size. `LiveFactBenchmark` puts live facts on a history of
12 million transfers in 144 shards, with a flush every 270,000. After 16 flushes, compactions had taken 22 µs a transfer, in four near-equal parts:

| Part | Why |
| --- | --- |
| Ids; reference data with the indexes of alerts | Each merge of level 0 rewrote the whole family, to add a few megabytes |
| Transfers, rows and alerts | Compressing with zstd, about twice each |
| Moving files between levels | Files are cut by shard and table, so there were 4,800 new ones of about 100 KB. A move reads nothing, but costs milliseconds, and more the more files there are |

Our first guess was a smaller first level, so that each merge of level 0 would rewrite less. That multiplied the files and the moves. We stopped those runs
unfinished, at over 10,000 files each.

| Settings | Flushes | Compactions, µs a transfer | Files |
| --- | ---: | ---: | ---: |
| As released | 16 | 22.4 | 5,647 |
| Sequences have two levels, the first of 256 MiB | 16 | 13.4 | 1,763 |
| Also first levels of 32 MiB for ids and look-ups, and compression level 1 | 16 | 10.7, but flushes 3.1 for 2.1, and 5% more bytes | 1,769 |
| As released | 32 | 44.0 | 11,592 |
| **Two levels, and every family merges level 0 at 16 files** | 32 | 11.1 | 2,869 |
| As released, 24 shards and a flush every 85,000, like a node at full size | 48 | 41.3 | 1,624 |
| Two levels, and 16 files, likewise | 48 | 23.0 | 397 |

So the released cost doubled from the first 16 flushes to all 32, and would have gone on rising. The new settings open an old store as it is: its
files only move. The cost is still above the roofline. Random keys are rewritten about five times at each level, and only fewer flushes would cure the rest.

## Reading a transfer

Each file of level 0 spans all shards, so a read had to look at a block in each, and now there are up to 16. A read of a past transfer took 40 µs. A filter
of whole keys would have cost 190 MB at full size. One of the keys' first eight bytes, which is a stretch of 65,536 positions, costs next to nothing,
and gave 30 µs, against 27 to 44 as released. Most of that is unpacking a block of 16 KiB. At full size a read also waits for the disk, 0.1 to 0.3 ms, and nothing
here changes that. At full size and 20,000 transfers a second, these reads were 9 percent of the samples on the graph nodes, a fifth of it in `pread`.
They run on the check loops, so the cure is to make fewer of them. Smaller blocks would help only new files, and cost bytes on disks that are nearly full.

## Taking turns

Each start used to draw its own period between checkpoints, so two copies of a shard sealed together now and then. Now the period is divided into turns.
A shard's first, second and third copy would do for groups of three. But on five nodes every two share a shard, so a greedy colouring of the placement gives the turns.
The clock is the leader's, from the log, so a node's own may be wrong.

A third of a core for a part of each period would take a quarter of an hour to merge what an import leaves. So a node with no live traffic takes a whole
core. That could have filled the disk, since a replaced run stays until the next checkpoint, and so merges now pause at 512 MiB of those.
Neither has been measured at full size, nor has the turns' effect on the tail.
