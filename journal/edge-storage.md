# Edges: sorted runs under a recent part

## The problem

A full-size node holds 280 million list entries in 16 GiB, so a transfer may take about 52 bytes. A check makes about 160
slices, most on short lists that are not in any cache, and some on hubs with millions of edges. An import adds edges in any
order of time while checks go on.

All numbers are from `EdgeBenchmark`, with shards at their full size, on a 32-core AMD EPYC virtual machine that other work
kept at a load of 20 to 60. Identical code differed by up to 40% between runs. Only the comparisons marked "alternating",
which switched between the options inside one process, can show a smaller difference.

## Chosen without a trial

- **Bit widths for each run**, rather than one layout for all. The limits on amount and time need 60 and 53 bits, where
  ordinary data needs about 27 and 43. An entry came to 22 bytes.
- **A directory that is sorted and hashed at once.** Merges want order and reads want one miss, and keys are hashes already.
- **Index at `add`, not at `announce`.** Indexing at `announce` would have made voids and freezes trivial, but would have put
  a whole notice's work into one call. So a void edge gets a high bit in its position, and a freeze leaves the unannounced
  edges where they are for the slow thread to re-index.
- **Blocks that merge by size for a recent hub**, rather than a skip list. They are sorted arrays, so the code that slices
  and merges runs serves them too.
- **A page for a rebuild is a small run**, which gave it a checksum and a version for nothing.

## How many runs

A run is merged with all newer ones when it is at most G times their size, and at least M runs take part. Four shards,
elapsed time rather than CPU time, and ZGC:

| G, M | Merge, ns an entry | Written in the import | Runs a shard after it; an hour later | Bytes a transfer after it | Slice of a busy account |
| --- | --- | --- | --- | --- | --- |
| 1, 4 | 524 | 4.3 GB | 7.0; 8.0 | 52.1 | 5.3 to 6.7 µs |
| 2, 3 | 733 | 6.1 GB | 4.0; 4.5 | 49.9 | 3.5 to 3.8 µs |
| 4, 2 | 895 | 7.2 GB | 3.0; 4.8 | 46.9 | 4.4 µs |

Each run repeats the directory, so lazy merging costs memory as well as reads. No one setting suits both an import and live
traffic, when the slow thread is idle. So (2, 3) holds while freezes are large, and (8, 2) otherwise. On two shards, after
an hour of live traffic:

| Live policy | Runs | CPU in merges in that hour | Slice: any account | busy account | hub |
| --- | --- | --- | --- | --- | --- |
| 2, 3 | 6.5 | 2.7 s | 1.7 µs | 3.2 µs | 32 µs |
| 8, 2 | 4.0 | 5.7 s | 1.4 µs | 2.6 µs | 22 µs |

## Finding and searching a list

Alternating, on 6.5 runs a shard, in the last of three rounds:

| Option | Any account | Busy account | Hub of 2 million |
| --- | --- | --- | --- |
| Ask each run's filter in turn (kept) | 1,559 ns | 2,866 ns | 30.1 µs |
| Make the first load of every run before branching on any (commit 4591933) | 1,628 ns | 2,902 ns | 32.7 µs |
| No filters | 1,680 ns | 2,898 ns | 29.8 µs |
| As the second, but search a long list without the zones' first keys | 1,625 ns | 3,003 ns | 56.2 µs |

The guess was that the filters' cache misses came one after another and would gain from overlapping. They did not, and
filters as a whole are worth only 7% on short lists. A profile put most of a read in loading entries, which only fewer
runs avoid. The dense first keys were the real gain. Transparent huge pages for the heap changed nothing that showed.

Sealing took 855 ns an entry, and its profile was cache misses in the hash table and the heap of accounts. Looking up 32
accounts at a time, and comparing keys without a comparator, brought it to 677 in a run beside it. It is still the dearest
step, so one slow thread limits an import to somewhat under a million entries a second.

## What the tests missed

The seeded comparison with a plain list caught a planted off-by-one in the re-indexing at once. It did not catch one in
stepping over zones, because random amounts seldom fill a zone with misses. A test now puts a match at every place in a zone.

## Rot after the first read

Runs were mapped, and each 64 KiB block was verified when it was first read. The kernel may drop a page and read it again, so rot on the disk
could reach a verdict until the next scrub, up to six hours later.

| Way | Why not, or why |
| --- | --- |
| Verify at every read | A slice touches four blocks or more, and each takes about 3 µs to verify. Small blocks would have meant a new format |
| `mlock` | It needs a privilege, and a write to the file still shows through |
| Count page faults around a read | Another thread's fault, or the kernel's reading ahead, brings the page in unseen |
| **Copy each run into the process's own memory, and verify it once there** | The disk cannot change it |

The copy also ended the thread that touched every page, took a branch out of each load, and lets the edges lie in huge pages. Its price is that
a restart reads the edges from disk, and that this memory cannot be taken back by the kernel. So it has a limit, a little above the point at which
the node refuses transfers. A run past that limit is mapped as before, and every block of it is copied and verified each time it is needed.
