# One account of a node's memory

## The problem

At full size, on machines of 15.7 GiB, one lost machine was rebuilt on the ten others of its site. The kernel then killed one of them for lack of memory, and the other nine came within 71 to 313 MiB of that.
One of those had 15.3 GiB resident: 3.9 of heap, 7.8 of edges, 0.7 of cached lists and 2.8 of something else. Its page cache was 0.14 GiB. It reported 6.9 GiB free, and 12 hours left.

- The shares were on paper. Edges got the machine less the heap, the facts' cache and a tenth, and that tenth had to hold all else. Nothing looked at what was resident.
- `memory_free_bytes` was the room that would be left if every run went cold.
- The hours took an import for the pace, and gave 0.2 hours for disks that had several.

## What the 2.8 GiB are

Six nodes of release 0.3.0 took `meridian` at scale 0.02, then 3,000 transfers a second, and then rebuilt a lost node. One had a full-size node's heap of 4 GiB, touched at the start, and both compilers.
It was sampled every 27 s with Native Memory Tracking, `malloc_info` and `smaps`. This is one run, on six shared cores. Rows overlap: the JVM and RocksDB both allocate from malloc.

| MiB | Idle | After the import | After live traffic | After the rebuild | Grows with |
| --- | ---: | ---: | ---: | ---: | --- |
| Shards | 30 | 30 | 30 | 40 | |
| Edges | 0 | 616 | 624 | 857 | |
| **Resident beside the heap and the edges** | 379 | 697 | 726 | 753 | |
| The collector's tables | 123 | 123 | 123 | 123 | The heap |
| Compiled code | 57 | 93 | | 114 | Time, ever more slowly |
| Classes and their data | 79 | 82 | | 85 | |
| Direct buffers, mostly Netty's | 20 | 64 | 65 | 66 | Peers and open requests |
| Stacks of 75 threads | | | | 7 | |
| Page tables, with huge pages on | 9 | 11 | 11 | 12 | |
| malloc's 134 arenas, resident | 133 | 360 | 366 | 385 | RocksDB's cache and filters |
| Free within those arenas | 44 | 108 | 97 | 99 | See below |

Ratis's cached segments and the log's backlog are on the heap. So the JVM needs about 0.45 GiB, whatever the data. Two things stood out.

**Runs that merges have replaced.** The peak was 6,195 MiB, 786 above what was resident once the import had settled. A replaced run was reported as garbage only when a checkpoint deleted its file, and no metric showed it.

**malloc's arenas.** This node's cache of facts never filled, so that was tried alone: RocksDB with a cache of 1 GiB over 24 million keys, read at random by different threads in turn, as disk loops, the writer and queries do.
glibc puts a freed block back in the arena of the thread that read it, and a few hot blocks keep each arena from shrinking.

| Resident MiB for 1,023 in the cache, after turn | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Threads in that turn | 1 | 8 | 1 | 2 | 1 | 8 |
| 32 arenas, glibc's default on four cores | 1,033 | 1,964 | 2,852 | 3,498 | 4,381 | 4,393 |
| The same, with `-XX:TrimNativeHeapInterval=5000`, after each trim | 1,019 | 1,905 | 1,927 | 1,939 | 1,942 | 1,967 |
| 2 arenas | 1,025 | 1,652 | 1,652 | 1,652 | 1,927 | 1,927 |
| **1 arena** | 1,020 | 1,022 | 1,022 | 1,022 | 1,022 | 1,022 |

Those turns are a bad case on purpose. So the 2.8 GiB are 1.0 of cache, 0.45 of filters and 0.5 of JVM, and the other 0.85 are most likely arenas and replaced runs. That last part is inferred: the full-size nodes are gone.
Netty may also hold up to 80 MiB for each peer that has stalled. That was read from the code, and not measured.

### One arena

Trimming was the first guess. It leaves the cache twice its size, and each trim took 58 to 177 ms. RocksDB's Java binding can give the cache no allocator of its own, and `mallopt` comes too late once the JVM's threads run. So the launcher sets `MALLOC_ARENA_MAX=1`.

The fear was that a compaction, at the lowest priority, loses its core while it holds the one lock. Four threads read uncached keys beside an endless compaction and eight busy threads, on four cores. Three runs of each, alternately:

| µs for a read | p50 | p99 | p99.9 | Worst |
| --- | --- | --- | --- | --- |
| Lighter load, 32 arenas | 20 to 22 | 202 to 311 | 805 to 854 | 3,288 |
| Lighter load, 1 arena | 20 to 21 | 204 to 435 | 887 to 1,090 | 6,122 |
| Saturated, 32 arenas | 17 to 22 | 98 to 111 | 1,577 to 1,688 | 6,088 |
| Saturated, 1 arena | 20 to 21 | 247 to 601 | 1,994 to 2,568 | 7,044 |

So it costs up to half a millisecond in the tail of such a read. What it costs a loaded cluster was not measured.

## The account

`MemoryAccount` takes readings and has no clock. The edges get the limit, less the largest heap, the whole cache of facts, the measured rest, what others have taken, slack and the page cache's share.

| Option | Why not |
| --- | --- |
| Larger shares on paper | The arenas alone ranged over 3 GiB, and the filters grow with the data |
| Count only what is resident | A heap or a cache fills faster than runs go cold. Edges would also be loaded at each start, only to be pushed out |
| Java's `getFreeMemorySize` for what others take | It counts the page cache as used, so it is near zero on any busy machine. `KernelMemory` reads `MemAvailable` and the groups' files |
| Give each of several nodes its fraction of what is available | A node with a small limit on a large machine would report a shortage that is not there |
| Let each keep the reserves of all nodes of its machine | Each would shed the whole deficit, then all would grow back together, for ever. Not built. So a neighbour meets only one node's reserve |
| Shrink RocksDB's cache first | The Java binding cannot resize it |
| Keep the floor of 256 MiB for edges | It overran every small limit. Now edges borrow from a heap only while that is really unused |

The smallest share of the last 30 s counts, so that runs do not follow each checkpoint's buffers. Three things had to change beside the arithmetic:

- Runs went cold only after a seal or a merge, so up to 30 s late. Now a look, four times a second, asks for it. The same look brings summaries back.
- A collection was asked for once, by the count of deleted files. Now it is also asked for while more than the share is held, whoever failed to report the garbage.
- Cached lists pushed runs out. Now they give way first. Where much is cold they come back, since [they stand in for the hubs' blocks](fewer-cold-reads.md#cached-lists). Which of the two is better to lose at the boundary was not measured.

### At full size

Worked out from the figures above, for 15.7 GiB. What the kernel takes is the gap between that and the killed nodes' resident and available memory.

| GiB | 22 shards | 24 shards |
| --- | ---: | ---: |
| Heap; cache of facts | 3.93; 0.98 | 3.93; 0.98 |
| JVM; filters | 0.5; 0.41 | 0.5; 0.45 |
| Kernel | 0.25 | 0.25 |
| Slack; page cache | 0.49; 1.31 | 0.49; 1.31 |
| **Left for edges** | **7.83** | **7.79** |
| Runs | 7.15 | 7.80 |
| Cached lists, of 0.65 wanted | 0.43 | 0 |

With 22 shards all runs stay whole. With 24 they are at the very edge: the lists go, and the largest run or two of 24 go cold. The page cache has 1.8 GiB with the slack, where it had 0.14. This has not been run at full size.

## Under a hard limit

`bench/memory-limit` put six nodes from `up` in one control group of 6,144 MiB, version 1. They found the limit by themselves. One run of each; sums over the nodes, in MiB.

| After | Resident | Share of edges | Cold files | Resident in 0.3.0 |
| --- | ---: | ---: | ---: | ---: |
| 3 million transfers of `meridian` | 3,951 | 1,260 | 0 | 4,013 |
| 3 million more, between new accounts | 4,712 | 1,157 | 14 | 4,960 |
| A rebuild, on five nodes | 3,936 | 882 | 624 | 4,132 |
| A neighbour takes 1,500 at 50 a second | 5,914 at most, with it | 533. All refuse | 1,093 | Left out |
| It has ended | 4,200 | 1,057. None refuses | 1,093 | |
| Growth to 9 million, when all refuse | 4,742 | 1,013 | 1,581 | 5,697. None refuses |

Release 0.3.0 had no cold edge then, and reported 1,406 MiB free. Its last million had taken 129 s and not 25, with little page cache left. During the next million the kernel killed a node.

With the account nothing was killed, and all 39 plants were caught, with no wrong answer. Version 2 was tested only on made-up files.

## A neighbour must not cost edges

With `shortest_edges`, three nodes without their margins make the cluster forget edges after one second. Once the share followed other programs, a short job on three machines was enough, and nothing brings edges back.
Leaving others out for good would have the cluster refuse for ever beside a program that stays. So forgetting goes by the least that others held in the last 15 to 30 minutes, and all else by the present. The period is a judgement, not a measurement.

## The hours

A forecast now forgets its readings after an import, a move or catching up, and keeps its last pace until it has three clean minutes.
Dropping only the minutes of a rebuild would have kept the growth of the log that the lost node pinned, and dropped the trim that gave it back.
Counting every event that is no transfer as bulk would have hidden the pace of a hub that reports each payment's outcome.

For memory the pace comes from the runs and the filters alone. The measured rest moves by tens of MiB, which on an idle node would read as days left.

## A test that was wrong

`MemoryLimitIT` first imported until edges were cold, and then demanded a whole rebuild. It passed once and failed once: the survivors took 20 of the 30 copies, reached their margins and rightly declined the rest.
It now rebuilds at a fixed small size, and goes cold afterwards. So only `bench/memory-limit` shows a rebuild on cold nodes.
A second reader found that the new order no longer rebuilt anything near the limit, which is how the kernel had killed a node. So a further node is now lost once edges are cold. The survivors may decline its copies, but must keep their limit.
