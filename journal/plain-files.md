# Transfers and rows in plain files

## The problem

At full size, reading transfers for evidence took 22% of the check loops, and blocked them on the disk. [Packs](packs.md) had cut the keys that RocksDB sees,
but each byte was still compacted twice, and a read was a seek through up to 18 files. These keys only rise, so none of that work is needed.

The limits: a full-size node has 136 million transfers on a nearly full disk, so the files may not be larger than before, and their index must take well under a byte a transfer.

## Options

Weighed on paper. The bold ones were built.

| Question | Option | Why, or why not |
| --- | --- | --- |
| What is a file? | One for each shard and table | Erasing would be deleting, but a checkpoint would force about 250 files on a node of five |
| | One for the whole node | One sync, but dropping a shard would rewrite everything |
| | A new one at each checkpoint, merged like the edges' runs | It needs no new kind of disk, and brings back the rewriting |
| | **One at a time for each shard, with the blocks of all its tables** | The tables age together, so a retention still frees whole files. What outlives its file is copied forward |
| What becomes of a block that is not full at a checkpoint? | Write it as it is | At Meridian's mean rate a shard gets 24 transfers between checkpoints. Six small blocks each time come to 3 GB of index a year |
| | **Keep it in the shard's note** | Files get only full blocks, and a quiet node forces none |
| What says which bytes count? | Headers in the file, read until one fails | A torn tail and a rotten block look alike |
| | A manifest in a file of its own | One more file that must be tied to the checkpoint |
| | **A note in RocksDB, beside the label** | It is flushed as one with the label, so all that proves the facts to be the checkpoint's covers the files too |
| Facts that come late | One filling block for a table | While a shard is fetched, its past and its present would share blocks. Each of those would span every position, and every read would open them all |
| | **A second block for all below the newest full one** | A rebuild leaves one wide block a table. Slow rows and replays use the same way |
| Erasing | A mark for each table, below which all is hidden | A past that arrives after a sweep may hold an alert that must stay |
| | **Dead blocks, and a rewrite of those that are cut** | It also serves the upgrade that respells single transfers |

The logic is in the core, so the simulator now runs it under every story, with blocks of 200 bytes and files of 4,000.

## What it gains

CPU times on a machine that other work kept at a load of 25 to 85. Old and new took turns, three times each, and the cells give the range.

`LiveFactBenchmark FOLDER 22 6 100000 34`: 3.4 million live transfers on 6 million past ones, with a strong alert for every sixth.

| For each live transfer | RocksDB's packs | Files |
| --- | ---: | ---: |
| The writer, with making the data, µs | 3.5 to 4.0 | 3.7 to 3.9 |
| Compressing and appending, µs | | 1.3 |
| Entering the memtable; flushes, µs | 0.7 to 0.9; 0.8 to 1.0 | 0.6; 0.4 to 0.5 |
| Compactions, µs | 6.1 to 6.8 | 4.2 to 4.5 |
| Bytes: a past transfer; a live one | 84.6; 108.5 | 83.6; 105.7 |
| Files at the end | 366 | 124 |
| Reading a past transfer; a live one, µs | 19 to 20; 18 to 21 | 12 to 13; 11 to 12 |

One node's facts from a generated cluster, 1.8 million transfers from seed 771, before and after their migration. RocksDB's cache was too small to help.

| | RocksDB's packs | Files |
| --- | ---: | ---: |
| All facts, MB | 166.7 | 150.5 |
| A read from the page cache, µs | 15.3 to 16.9 | 9.6 to 10.6 |
| A read from the disk: CPU; elapsed, µs | 89 to 93; 147 to 183 | 49 to 53; 108 to 205 |
| A scan, µs a transfer | 0.38 to 0.50 | 0.40 to 0.42 |

Some of the old bytes were still in level 0, under LZ4. A transfer took [47.6 bytes when fully compacted](packs.md#blocks-and-compression), and now takes 46.8. The migration took 3 s, which points to four minutes at full size.
The index is 28 bytes for a block of 67 transfers, so 57 MB at full size.

**Writing gained only an eighth,** far less than reading. What is left of the compactions is ids and the indexes of alerts, and zstd costs the same wherever it runs.
The reads' gain is likely larger on a real node, where RocksDB's cold code made a read of 16 µs take 100 to 250. That is not measured here.

## The size of a block

600,000 of those transfers, 89 bytes each before compression. One run.

| KiB | 2 | 3 | 4 | **6** | 8 | 16 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Bytes a transfer | 51.0 | 49.2 | 48.1 | **46.8** | 46.0 | 44.6 |
| A cached read, µs | 7.4 | 7.5 | 7.1 | **8.6** | 11.7 | 15.8 |

Six is the smallest that is no larger on disk than before.

## Reads that may wait

| Option | Why, or why not |
| --- | --- |
| Each kind of question says whether it may block, and those go to other threads | Every cached read would pay for a wake-up, which costs ten times the read on small virtual machines. A listing that looks up one exemption would count as blocking |
| Map the files, and ask `mincore` | A bad sector under a mapping raises its error later and names no file. The newest file also grows |
| **Try without waiting, and hand over only a miss** | `preadv2` with `RWF_NOWAIT` costs what an ordinary read does: 7.6 µs against 8.6. RocksDB has the same for its own cache |

A message that misses goes on, from the question that missed, on one of eight loops, which sends the reply itself. After 40 ms it is handed back as if the writer were behind, so a disk that hangs costs no hedges.
On five nodes at scale 0.001 and 1,000 transfers a second, each node handed over 45 messages in 20 s. While a script kept dropping the files from the page cache it handed over 1,100 to 1,200,
and every checked answer was right. The gain for the tail needs a data set beyond the page cache, and so was not measured on one machine.

We kept the cache of transfers. A hit now saves only 9 µs where the block is cached. But it keeps a busy leg in 100 bytes where the page cache needs 4,000 to 8,000, and at full size a miss is a wait for the disk.
It hit on [a third of the reads](the-checks-cost.md#a-cache-of-transfers). We did not run without it.

## Ids

They are now most of what is compacted. These runs put 8.4 million ids into a store whose sizes were cut to a sixteenth, which gives the levels of a full-size node. One run each.
The look-up with making the data took 0.9 µs, the memtable 0.5 and the flushes 0.3 in all of them.

| Settings | Compactions, µs an id | Bytes: at the end; at the most |
| --- | ---: | --- |
| **As they were: zstd 3, a fanout of 5** | 1.90 | 13.2; 17.1 |
| zstd 1 | 1.52 | 14.9; 16.6 |
| zstd -1 | 1.46 | 16.0; 17.4 |
| LZ4 | 1.52 | 16.3; 21.9 |
| A fanout of 3; of 8 | 1.61; 1.96 | 14.6; 17.2, and 13.2; 17.1 |
| A first level four times as large | 1.80 | 15.3; 20.4 |
| Universal compaction | 1.31 | 14.3; 22.6 |

None saves more than 0.6 of 3.6 µs, and each that saves any needs more disk. So the settings stay. Two other things changed:

- **The filter of ids was filled again after a restart,** which [we took back](#refilling-the-filter-of-ids-lost). A look-up of a new id took 3 to 6 µs before the filter was whole, and 0.4 after. Filling it took about 0.5 µs an id, twice our guess,
  so over a minute of CPU at full size. [Packs](packs.md#not-done) had left this out. It pays for itself in under an hour at 60,000 a second, and it moves that work from the writer, which every transfer waits for, to a thread that nothing waits for.
  At first every start made the filter at once. With 384 MiB of heap and a hub of five million edges, `SmallHeapIT` then found a node refusing for want of memory. It is now made when the filling begins.
- **Copies compact in turns.** They flush alike, so all three reached 16 files in level 0 in the same half minute. Now each merges in its own part of a period of 15 checkpoints, and at once when an import has ended.
  It saves no work, and its effect on the tail is not measured. Nor is what an import leaves at full size: an import is not slowed to keep that small.

A first test of the turns seemed to show that RocksDB ignores a new trigger for four flushes. It wrote one key again and again, and RocksDB moves such files down without merging them.

## Not done

- A rebuild still unpacks each block at the source and compresses it again. Sending sealed files would spare both.
- An import writes its ids through the memtable, for 2.7 µs each. Sorted files that go straight to the last level would spare most of that.

## Each guard, taken out once

| Taken out | What failed |
| --- | --- |
| Forcing the files before the notes are written | `PowerCutsTest` |
| Deleting files only after the notes are flushed | `PowerCutsTest`, 6 seeds of 40 |
| The second block for late facts | The count of reads in `SplitFactStoreTest` |
| Holding a reminder behind a message that waits for the disk | At first nothing, since a hedge hid the loss. The test now lets only the home copy answer, and fails |

## Refilling the filter of ids lost

We took it out again after one run at full size; `26545013` has it. All 33 nodes began to refill within the same minute, when traffic had passed the threshold, and each then spent a third of a core for over five minutes.
That was 138 µs a transfer at 45,000 a second, to save about 12 later, and it came just when the compilers and caches were cold too. A small store had hidden that: the cost grows with the data, and the gain only with the rate.
