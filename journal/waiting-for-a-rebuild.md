# What waits for a rebuild

## The problem

At full size and 60,000 a second, [a lost machine's rebuild](a-flight-record.md#a-machine-is-lost) timed out 2.3 percent and had 717,000 requests refused. On the nodes that fetched shards, check loops stood in `WriteBuffer.drain` for up to 1.3 s.

A scan first emptied its table's buffer into RocksDB. The buffer is shared by all shards, so a check of one shard sorted, wrote and ingested another's fetched facts, or waited for the thread that did.
A read that may not wait gave up only if the buffer was already a file's worth. It then went to a disk loop, and all eight of those waited.

## What else was shared

We read every lock and queue between a fetch and the loops that a transfer waits for, and took Java's record of waits from two nodes during a rebuild.

| Who waited | For what | Cure |
| --- | --- | --- |
| Checks, the sockets' loop, the disk loops and the writer | The drain, and any write to RocksDB, which an ingestion stops | A scan reads the buffer in place, and merges it with RocksDB. It writes nothing |
| The writer | The lock of the ids, held for a whole page of about 50,000 | A fetch adds 1,024 at a time |
| The writer | A buffer, or the queue of blocks to compress, that a fetch had overfilled | A fetch drains at half the limit, on its own thread, and compresses its own blocks |
| The writer, after a shard became whole | A linear search through the shard's buffered ids, for each transfer until the next checkpoint | A fetch ends with a drain |
| Payments to hubs | Every hub of the node to be read again, after each shard that arrived | Memories end only when a shard goes, or one that went comes back |
| All | A core. Checkpoints and merges did not rest during a fetch, nor did the fetch | All rest for two thirds of the time while the pace is at most 12 MB a second |

The first two showed in the record. The others were read from the code.

## Options for the scan

| Option | Verdict |
| --- | --- |
| Give up whenever the drain's lock is taken | The disk loops wait instead, as they did. Not built |
| A buffer for each shard | A check would still write to RocksDB, and wait for an ingestion there. An import's files would be twenty times as many. Not built |
| Write fetched pages straight to files | A live id that is certainly new is put, and would hide a fetched one with its digest that entered first. One buffer keeps that order. Not built |
| **Read the buffer in place** | Chosen. A hash of each key's first ten bytes finds an owner's facts. An idle iterator also stays valid until the next drain, not the next fact |

A walk through many owners would sort the buffer for each page. So it still drains if its shard has over 4,096 facts there, and on a loop that may not wait it gives up. Only an import of reference data makes so many.

## Results

Six nodes in three sites lost one, whose 30 shards then went to the other node of its site. The builds took turns, three times each.

**On quiet cores the old build did not time out either,** so this shows no gain, and no loss. The nodes had 19 cores, scale 0.008 and 10,000 transfers a second: `bench/losses.py machine --nodes 6 --log-only 0`.

| | `b670e946` | `3733f52c` |
| --- | --- | --- |
| The rebuild, s | 28, 26, 27 | 28, 28, 28 |
| Timeouts meanwhile, nearly all in the second of the kill | 24, 16, 26 | 24, 23, 12 |

On six cores of a crowded machine, with unoptimised code, the waits showed. That was at scale 0.004 and 500 a second. We recorded 40 s of waits over 5 ms on the fetching node and one source.

| | `b670e946` | `3733f52c` |
| --- | --- | --- |
| Samples of check and disk loops in a drain, 10 ms apart | 14, 13, 21 | 0, 0, 0 |
| The longest wait for a drain's lock, ms | 58, 205, 359 | None |
| The writer's waits for the ids, in all, ms | 1,407, 1,513, 2,441 | 73, 151, 124 |
| Timeouts during the rebuild | 448, 272, 142 | 121, 89, 18 |
| Timeouts in the 15 s before it | 263, 464, 942 | 65, 8, 65 |
| **Shards rebuilt in about 45 s** | 17, 22, and all 30 in 32 s | **11, 19, 15** |

The timeouts say little, since the old build had more before the loss too. **Where cores are short, the rebuild is a third slower or more.** We put that down to the rests, but the cures were not run apart.
At full size the pace was about 4 MB a second, which we reckon a third of a core can store.

## What is left

- The writer drains the buffers when it drops a shard. Other copies answer meanwhile.
- A source reads a page at full speed, on its background loop.
- A node forgets all its hubs when it gives up one shard.
- A new copy's cache of blocks is empty when its site's questions turn to it. The files are in the page cache.
