# Edges beyond memory

## The problem

Every run had to fit in memory, at 50 bytes for each copy of a transfer, and then the node refused. Full size was full after 3.3 hours at peak. The target was 16 bytes at 70% of the rate, and the goal 12 at 90%.

Most figures here are from a replay. A working copy of `SearchBenchmark` recorded every call that about 900,000 checks made of the store, on seed 7311 at scale 0.05, with the hubs in cached lists.
Another played them against a store with so many bytes a transfer. *Reads* are of the disk, for each transfer, in the last quarter. A *wait* is a batch of them. Counts repeat, and the machine ran at a load of 20 to 110.

## What a read costs

A small C program read 4 KiB at random from a file of 2 GB, for a second each.

| | Reads a second | CPU each, µs |
| --- | ---: | ---: |
| Direct: one thread; 8; 32 | 10,100; 49,500; 54,600 | 32; 27; 33 |
| The same of 512 bytes: one thread; 32 | 9,100; 53,400 | 34; 34 |
| Through the page cache: one thread; 8 | 8,300; 33,300 | 38; 35 |
| The same, announced 16 at a time | 56,300; 80,400 | 10; 21 |

So one read costs twice what all of a check's slices do in memory, whatever its size. What counts is their number, and then batches.

## Chosen without a trial

- **The files do not change.** A start reads and verifies every run anyway, so the summary and the small blocks' checksums are made then, for about 35 ns an entry. There is nothing to migrate, and pages, backups and parcels are as they were.
  The price is that a start still reads all edges, now up to four times as many.
- **A cache of our own, and direct reads.** The page cache would have cost a system call and a checksum at each hit, and the log and the merges write through it. A mapping would fault on whichever thread met it.
- **Whole runs stay as they were.** So nothing is slower while all fits, and memory is given up a run at a time.
- **Linux's older asynchronous I/O,** since containers often forbid io_uring. A refused read carries what it lacks, so all the misses of one message make one batch.

## The summary

At 16 bytes, with blocks of 512:

| Bits for the amount; the time | Reads |
| --- | ---: |
| 9; 0, which is about what one byte could hold | 2.52 |
| 10; 6 | 1.90 |
| **11; 5** | 1.90 |
| 12; 4 | 1.91 |

The second byte takes 2 bytes a transfer from the cache. Twice that much was worth 0.66 reads there, so it pays.

We had hoped that a summary would also make probes cheaper in memory. With the disk taken out of the replay, cold runs took 30 µs a transfer and whole ones 12 to 15. That counts the copying of blocks, so it is no fair trial.
We made none: an empty probe of a short list waits for the directory and one more miss either way, and the summary would take a tenth more memory. Whole runs have no summary.

## Blocks

We guessed that small blocks would win, since a person's lists take 330 bytes. They lost. The next probe usually wants the same account, at other amounts.

| Block, bytes | Reads at 16 bytes | KB read | At 12 bytes |
| --- | ---: | ---: | ---: |
| 256 | 2.14 | 10.4 | |
| 512 (commit 2402a6cb) | 1.90 | 9.7 | 2.56 |
| 1,024 | 1.71 | 9.6 | 2.38 |
| 4,096 | 1.51 | 13.2 | 2.10 |
| **1,024, with 64 more of the account's edges on each side** | 1.58 | 11.5 | |
| With 128 | 1.56 | 12.2 | 2.13 |
| With 512 | 1.48 | 17.0 | |

Blocks of 4,096 were as good, but each hit copies its block to the heap.

With real reads, handing the kernel a batch took 87 µs of CPU a transfer, and one at a time 114. In the first quarter it was 150 and 214. Each ran once, side by side.

## Who gets the memory

The first plan gave the cache at most half of what the summaries left (commit 2402a6cb). At 16 bytes it kept a tenth of the large runs whole, and needed 4.19 reads in the first quarter, for 3.66 with that room in the cache.
Now only a shard's newer, smaller runs come before the cache. At 32 bytes, a cache of a quarter, **a third** and half of the cold bytes gave 0.73, 0.68 and 0.67 reads.

## Replacement

A second trace, at scale 0.02 with no cached lists, is what five nodes see: the hubs alone would fill two thirds of the cache. These were switches in a working copy, at 15 bytes.

| | Reads |
| --- | ---: |
| Counts up to 7, and each addition ages one slot | 2.67 |
| Counts up to 2 | 2.80 |
| Ageing 8 times slower; 32 times, with counts up to 15 | 3.05; 2.88 |
| Accounts under 200 edges earn no uses | 2.50 |
| Fetch no other bucket along at a miss; 7 for 3 | 2.62; 2.68, with 2.19; 1.97 waits for 2.03 |
| **Fetch one zone of a long list ahead, not two** | 2.53 |

We expected a longer memory to keep the hubs, and it did worse, probably because a new block is then pushed out before its second use. We left out the rule for small accounts: it gains 6%, and would fail a small account that is busy.

## While all fits

The replay with every run whole, old and new, in µs of CPU a transfer for each quarter:

| | Old | New |
| --- | --- | --- |
| At first, in turns, mean of four | 30.1, 21.6, 16.9, 13.7 | 31.0, 23.0, 17.6, 14.0 |
| With a run's form in a field, side by side, mean of five | 31.5, 23.0, 16.7, 14.0 | 31.7, 22.7, 16.6, 13.9 |

Single runs differ by up to a quarter.

## What reading the code found

- A hard search's questions may now be refused too. A hub's sketch is made by a pass that goes on from one question to the next, so a refusal in mid-step would have dropped edges, and the mule filter could have said no wrongly.
  A step that throws now starts again. This never landed.
- A run that changed its form was opened anew by its name, and a sound file of other content would have passed. Its fingerprint is now compared. This was never released.
- A node that healed [kept its old edges](bugs/storage/a-healed-node-kept-its-old-edges.md).

## On five nodes

**The target was missed there: at 16 bytes they passed 8,000 a second, and without a limit at least 20,000.** `bench/memory` ran on seed 40417 at scale 0.02, on 18 cores beside other work, each rate once for 15 s, in this order. No checked answer was wrong.

| Memory | Rate | p99 ms | Timeouts | CPU, µs a transfer | Reads a transfer |
| --- | ---: | ---: | --- | ---: | ---: |
| 16 bytes | 4,000 | 34 | none | 1,634 | 5.9 |
| | 6,000 | 147 | 0.67% | 1,348 | 6.1 |
| | 8,000 | 70 | 0.003% | 1,127 | 6.2 |
| | 10,000; 12,000 | | 7%; 16%, and refusals | 915 | 6.0 |
| No limit | 6,000 | | 8%, and refusals | 1,324 | |
| | 10,000 | 45 | none | 807 | |
| | 15,000 | 37 | 0.001% | 596 | |
| | 20,000 | 37 | none | 487 | |

Time ran out before a higher rate ended. At 10,000 the five nodes made 60,000 reads a second, about all that their one disk gives, and used half of the cores.

Six reads are four times the replay's. We take the causes to be these, and did not separate them. Five nodes have no cached lists, and at this scale the hubs are a ninth of all edges, where at full size they are a two-hundredth.
By the end the newer runs had 107 MB of each node, which is about all that the summaries left. And each of three copies has to warm up by itself.

On six cores, where the processor is the limit, a transfer at 5,000 a second took 927 µs at 16 bytes and 696 without a limit. Only the second passed. At 3,000 only the first did.
A later series at 16 bytes, just after an import and with a shorter warm-up, missed at 3,000, 4,000 and 5,000.

**The first minute is bad, and we do not know why.** All three starts at 16 bytes refused much of a warm-up of 1,500 to 2,500 a second, for 80 s or more. So did one of the two starts without a limit.
The compilers were busy, and every cache was empty. We did not run five nodes at 12 bytes.

## As the data grows

`MemoryBenchmark` ran once at each scale, on seed 52817, with one node's share among 33 and only a check's first reads. It had the lowest priority on a busy machine.
We stopped it part of the way through scale 0.1, and scale 0.2 did not run.

| Scale | Million copies | Bytes each: in files; of memory at least | Opening at 32 bytes, s | Reads at 32; 16; 12 bytes | CPU µs: whole; 32; 16; 12 |
| ---: | ---: | --- | ---: | --- | --- |
| 0.02 | 2.4 | 46.3; 10.5 | 0.3 | 0.52; 1.06; 1.31 | 8; 44; 72; 78 |
| 0.05 | 6.1 | 46.1; 10.4 | 0.4 | 0.55; 1.11; 1.35 | 6; 31; 53; 79 |
| 0.1 | 13.2 | 45.9; 10.1 | 0.7 | 0.56 | 10; 49 |

## What is left to try

[Fewer cold reads](fewer-cold-reads.md) tries the first two, and explains the first minute. It also finds that the counts of reads above are about a third too high.

- Each shard's three copies cache the same blocks. Within one site, asking a fixed copy for each account would make the cache three times as large.
- The largest lists need no summary, and would be better off whole.
- A stored summary, and a stored list of the cached blocks, would make a start short and warm.
