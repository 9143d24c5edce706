# A node's share of an import

## The problem

On 34 machines an import ran at 150,000 to 340,000 rows a second, and full size in half an hour needs a million. Every node reads the whole
log, but holds a tenth of the shards. The disks were too small as well: a run at scale 0.05 pointed to 19.4 GiB a node of 23.

`ImportBenchmark` feeds real entries through the envelope, the ledger, the writer and real stores with 24 of 240 shards. It ran on a 32-core
machine that other work kept at a load of 20 to 75, with a JVM that saw four cores. Each figure is one run. Sizes repeat; times vary by a quarter.

## Steps

CPU is in µs for each row of history in the log, a tenth of which have their id on this node. The runs differ in length, and RocksDB's
compactions grow with it, so they are left out here.

| Step | Rows | Writer | Collector | Decoding and ledger | Log bytes a row |
| --- | --- | --- | --- | --- | --- |
| At the start | 20 million | 1.02 | 1.03 | 0.28 | 60.4 |
| Rows stay packed, in columns | 20 million | 1.06 | 0.05 | 0.06 | 39.4 |
| Ids are digests, sorted on another thread | 30 million | 0.85 | 0.03 | 0.03 | |
| Only rows whose keys matter are unpacked | 150 million | 0.69 | 0.06 | 0.04 | |
| One `multiGet` for an entry's ids (0a6155d, removed) | 100 million | 0.73 | 0.16 | 0.04 | |
| One Bloom filter in front of RocksDB | 600 million | 0.46 | 0.05 | 0.03 | |

**The collector** was the surprise. We had blamed hashing, which was 3 percent of the writer. A decoded row was nine objects, a writer that is
behind has 300,000 rows waiting, and each pause copied them all, which put the writer further behind. Now a chunk is a few arrays until a row is read.

**Columns** keep what names have in common once for each chunk: an IBAN takes 7 bytes and a UUID 16. We did not try zstd on the log. By our
estimate it would have given 45 to 50 bytes, and it cannot read one row or hash a name without unpacking all.

**Sorting.** Over half of the writer went to the memtable, mostly to finding the places of random keys. Ids now gather in a hash table and reference
facts in a list, and another thread enters them sorted. An account row fell from 1.32 µs on the writer to 0.50, and that thread takes 0.37.
The price is that a crash may keep a transfer and lose its id. The replay writes both again, and the simulator's store now loses them that way.
A writer changed to skip the id of a transfer that it already had failed 52 of 100 seeds.

**`multiGet`** did not pay. Look-ups fell from 39 to 36 percent of the writer, and about a fifth of the call went to `malloc`.

**The filter** is not saved, so only a store that began empty has one. Reading 150 million keys at each start would have slowed restarts, and
live traffic does not need it. A node that restarts during an import goes back to RocksDB's look-ups.

## Bytes

| Bytes for each | Before | After | How |
| --- | --- | --- | --- |
| Id, at the last level | 23.3 | 11.3 | a five-byte digest, confirmed by reading the transfer |
| Transfer | 55.8 | 50.6 | shared bytes first and random ones last, so zstd finds fewer and longer repeats |
| Fact of an account row | 34.6 | 26.5 | zstd for LZ4 at the last level |

zstd 1 gave 52.1 bytes a transfer where zstd 3 gave 49.9, for about the same CPU. Blocks of 32 KiB gave 49.1, too little for twice the bytes to unpack in a read.

Two ids may share a digest. We thought of giving the short key to the first and the whole id to any later one. But a copy that is being rebuilt
lacks the earlier ids, and cannot know which it has. So the position is part of the fact's key, and RocksDB appends positions under the digest.
A known id now costs the reading of a transfer, 50 µs against 17. Only resends and queries pay that.

## Not known

Nothing here ran on 32 machines or at full size. The longest run was two fifths of it. The worst entries, 100 to 350 ms, were not traced one by one;
the collector's worst pauses in the same run were 85 to 125 ms.
