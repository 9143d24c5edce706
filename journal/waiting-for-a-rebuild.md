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

RESULTS

## What is left

- The writer drains the buffers when it drops a shard. Other copies answer meanwhile.
- A source reads a page at full speed, on its background loop.
- A node forgets all its hubs when it gives up one shard.
- A new copy's cache of blocks is empty when its site's questions turn to it. The files are in the page cache.
