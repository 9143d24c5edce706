# Facts: tuning RocksDB

## The problem

A node must hold about 140 million transfers with their ids in about 11 GB, or 78 bytes each, and import 80,000 a second.
Each costs a look-up of its id that nearly always misses, a put under that random id, and a put under a rising position.

All numbers are from `FactBenchmark`, with UUIDs and German IBANs, on a 32-core AMD EPYC virtual machine that other work
kept at a load of 20 to 60. Sizes repeat. Times differ by a quarter or so between runs.

## Cutting files between shards

Transfers go to 24 rising ranges of keys, one for each shard. A file that spans two of them overlaps the next level, and is
rewritten there. With 14 million transfers:

| | Written | CPU a transfer | Transfers a second | Files |
| --- | --- | --- | --- | --- |
| Files cut by size | 6.2 GB | 19.2 µs | 83,000 | 36 |
| Files cut by shard and table (kept) | 3.4 GB | 15.9 µs | 88,000 | 191 |

## Compression

With 5 million transfers. Sizes are those of the last level.

| Settings | Bytes: transfer | id | CPU a transfer | Reading a transfer |
| --- | --- | --- | --- | --- |
| zstd 1, 16 KiB blocks, a restart every 32 keys, LZ4 in level 0 | 55.4 | 23.3 | 11.5 µs | 14 µs |
| zstd 1 everywhere, 8 KiB blocks | 56.2 | 23.3 | 12.5 µs | 15 µs |
| zstd 3 everywhere, 16 KiB blocks, a restart every 128 keys | 53.4 | 22.3 | 12.5 µs | 23 µs |

Only the last fits the budget, so the store uses zstd 3, with a restart every 64 keys as a compromise. The id is in both
tables, and its 15 random bytes cannot be compressed. Leaving it out of one would save a fifth, but would change what a
fact is, and was not tried then. [A node's share of an import](a-nodes-share-of-an-import.md) tells how it was done later.

## What did not pay

A third of all CPU in an import goes to finding a key's place in the memtable's skip list. An insertion hint for the rising
keys left the writer at 8.5 µs a transfer, against 7.8 to 10.0 without. The random ids are the likely cost, and no hint helps them.

## A silent loss

A test cut 20 bytes off RocksDB's manifest and expected an error. RocksDB took it for a crash during a write, opened at the
state before, and the flushed facts were gone. For us that is a wrong answer: a resent transfer would look new. Each flush
now notes its sequence number in a checksummed file beside the store, and opening below that number is damage.

A plain compaction of a dropped shard's range also left files behind in a test. Forcing the last level to be compacted cured that.
