# Many facts under one key

Since this was written, these tables have moved into [plain files](plain-files.md).

## The problem

At 50,000 transfers a second on five nodes, storing took 5.8 cores, or 116 µs a transfer. [The roofline](roofline.md) allows 20.
RocksDB's own log, from one node over [ten minutes](ten-minutes-on-one-machine.md), said what was being compacted:

| | µs for each of a transfer's three copies | Why |
| --- | ---: | --- |
| Compacting transfers, rows and alerts | 10 | Nearly four keys a copy, each compacted twice, at about 2 µs a key and pass |
| Compacting ids | 5 | Each is rewritten about five times, and each was a merge operand |
| Compacting reference data and the alerts' indexes | 2.5 | The indexes lie between the shards' reference data, which was rewritten with them |
| Entering the memtable; flushing | 6; 3.3 | By the key, again |
| The writer; sealing and merging edges | 8; 3.3 | Spread thin |

We had suspected that rising keys were rewritten again and again. They are not: their files do move to the last level unread. But RocksDB's
costs go by the key, and these keys have values of 8 to 80 bytes.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Order keys by position before shard, so that flushes never overlap | Reading, fetching or dropping one shard would go through all of them |
| Write finished files at each checkpoint, and ingest them | 250 small files a checkpoint |
| A fixed page of positions as the key, and facts appended to it | A flush cuts a page in two. Its key is then in two files, which overlap, so no file could move without a rewrite |
| **A pack under its highest number and a unique one** | A read is a seek, which costs more than a `get` |

A replay groups the same facts differently, and may end a pack on the same number with fewer facts in it. Hence the unique number: without it
that pack would replace one that holds facts from before the checkpoint. Packs have a column family of their own, so that an earlier release refuses
the store rather than overlook them. What it stored stays where it is, and a read goes there only for a key below the shard's last single fact.

## What each change gains

CPU times on a machine that other work kept at a load of 30 to 90, one run each. Sizes repeat; times vary by a quarter.

`LiveFactBenchmark` with 36 shards, 8 million past transfers, and 20 flushes of 450,000:

| For each live transfer | Single facts | Packs |
| --- | ---: | ---: |
| Entering the memtable, µs | 3.6 | 1.6 |
| Flushes, µs | 1.5 | 0.9 |
| Compactions, µs | 6.8 | 4.8 |
| Bytes | 119 | 113 |
| Reading a past transfer; a live one, µs | 26; 16 | 19; 21 |

Two smaller changes came with it:

| Change | Gain |
| --- | --- |
| An id that the writer has just looked for in vain is put, not appended, also after a restart | Compactions took 6.95 µs a transfer for 7.20, which is within the noise. That run had 10 million new ids on 24 million, and few were rewritten more than once |
| The look-ups' files are cut by shard and table | None in `LiveFactBenchmark`, where those files hardly left their first level. On five real nodes, moving on from that level after the import wrote 3 MB where it had written 109 |

On five nodes at scale 0.05, in µs a transfer, from the second minute on. Other changes came in between, and the rates differ.

| | Writer | Memtable | Flushes | Compactions | Edges' upkeep | All |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 5139596, 50,000 a second for 600 s | 24 | 18 | 10 | 54 | 10 | 116 |
| 21c9c9c, 40,000 a second for 420 s | 27 | 10 | 5 | 29 | 11 | 81 |

We had aimed at 35, and expected 50. The writer did not get cheaper: it now copies each fact into its pack, and it is spread as thin as before.
A pack's bytes cost more than we guessed, 22 s of CPU for each GB that a compaction writes, against 36 before. Ids take over a third of what is left of the compactions.
Reading transfers for evidence is still 6 to 9 percent of a node, for 9 to 11. Most of that is now the seek.

## Blocks and compression

One node's facts from a generated cluster, 2 million transfers, fully compacted. A read is CPU time, with a cache too small to help.

| Layout | Bytes: transfer | row | alert | Compacting all, s | A read, µs |
| --- | ---: | ---: | ---: | ---: | ---: |
| Single facts, zstd 3, 16 KiB | 47.0 | 35.5 | 129 | 4.3 | 16 |
| **Packs, zstd 3, 4 KiB** | 47.6 | 32.8 | 136 | 1.7 | 11 |
| zstd 1, 4 KiB | 49.2 | 34.6 | 139 | 1.5 | 10 |
| zstd 1, 8 KiB | 48.2 | 34.2 | 135 | 1.5 | 13 |
| zstd -1, 8 KiB | 48.3 | 35.2 | 140 | 1.3 | 14 |
| LZ4, 4 KiB | 52.7 | 38.9 | 146 | 1.6 | 11 |
| LZ4, 16 KiB | 50.2 | 37.8 | 138 | 1.6 | 14 |

We had expected LZ4 to make reads several times cheaper. With small blocks, the seek costs more than the unpacking. The small blocks' index takes 0.2 bytes
of memory more for each transfer.

## What did not pay

A pack is still compacted twice, since each merge of level 0 rewrites the level under it, which is as large. With 12 million past and 12 million live transfers:

| Settings | Compacting packs, s | Written, GB | Files at the end |
| --- | ---: | ---: | ---: |
| **A first level of 256 MiB** | 38 | 3.0 | 771 |
| 64 MiB, and the largest files leave it first | 53 | 3.5 | 1,648 |
| No compression in level 0, LZ4 in the first level, zstd only in the last | 42 | 5.3 | 1,255 |

The first level's size also sets when level 0 is merged, so a smaller one only merges more often.

Universal compaction for the ids took 31 s where levels took 47, over 24 million past and 15 million live transfers. It was not kept, since a merge of all ids
needs their room a second time, 1.7 GB at full size.

## Not done

At full size, a node that has restarted has no filter of ids, and looking for each new id is 3.3 percent of its samples, about half of the writer.
By our estimate, reading the filter back from 150 million keys would take as much CPU as it saves in 40 minutes at 30,000 a second. Saving it at a stop would take 256 MiB of disk, and
help no node that crashed. Merging the ids' level 0 sooner would move about as much cost to the compactions as it takes from the look-ups.
