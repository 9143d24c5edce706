# The first run at full size

## The problem

Everything so far had run on a twentieth of Meridian's data. We loaded all of it on 32 machines and 5 for the log, to learn what breaks.
[Performance](../docs/performance.md) has the results. This is what we saw on the way, and where we guessed wrong.

## Loading

We expected the log's leader to limit an import. It had two cores idle. The limit was the slowest writer, at three quarters of a core, since an
import waits for any node that is 700 ms behind. Stalls of up to 2 s came on one node or another all the time. A third of that writer's time went
to hashing other shards' rows and testing them against the mule filter. From the 14th minute we raised the writers' priority by hand, and the rate rose from
about 650,000 rows a second to 780,000 and later 900,000, though the filter's background reading also thinned out then. An import may now run as far ahead of a writer as that node's
backlog holds, which is 2.7 s on these machines. That was not measured.

## Memory

The machines read 8 MiB around each page fault, and facts pass through the same page cache as the edges. We wanted no edge to be dropped from it.

| Way | Why not, or why |
| --- | --- |
| `MADV_RANDOM`, so that a fault costs one page | Linux then ignores that such pages were used, and drops them first |
| `mlock` | It needs a privilege, and a node that takes over a lost one's shards could be killed for it |
| **Touch every page every 20 s** | It needs nothing, and fails softly |

Only the last was built. Under load no node had a major fault, while each read 300 to 1,100 blocks of facts a second from disk, at 0.1 to 0.3 ms.

## A start takes minutes

After all nodes were killed, they were ready in 200 to 301 s. Each rebuilt its mule filter with 3.9 million questions, and each also answered
that many, on one thread. The filter is 12 million objects, whose collection paused nodes for up to 90 ms during the import.

We split off the last three fifths of that reading as a stage that a start need not wait for. It gained a tenth. The stages run side by side, so
the last was mostly done by the time the others were. Holding it back would make a node ready sooner and slower. The cure is to store the filter, or
copy it from a peer, and that is not built.

## Warming takes ten million checks

The first run after the start timed out 5 percent at 20,000 a second, and the next, at 25,000, did no better. Twenty minutes later 25,000 timed out
0.03 percent. Each node learns the legs between hubs by itself, and questions fell from about 25 a check to 14. We had thought of warming as a
matter of compilers.

## Settings

One run at 20,000 a second, with the settings changed every 15 s, while the nodes were still warming. Each row is the last 10 s of its turn.

| Positions in a run | Strained copies spared | Gap on a link, ms; burst | p50 ms | p99 ms | Timeouts |
| --- | --- | --- | --- | --- | --- |
| 32 | yes | 1.5; 2 | 49 | 108 | 0.23% |
| 128 | yes | 1.5; 2 | 47 | 100 | 0.09% |
| 128 | no | 1.5; 2 | 50 | 127 | 0.64% |
| 128 | yes | 2.5; 1 | 52 | 113 | 0.22% |
| 64 | yes | 1.5; 1 | 47 | 99 | 0.12% |
| 256 | yes | 1.5; 1 | 51 | 142 | 12% |
| 32 | no | 2.5; 1 | 52 | 124 | 0.48% |

We took runs of 96. We blamed the 12 percent on the runs of 256, and were wrong, or partly so: see the next section.

## A stall every five minutes

The ten-minute run had its worst second at 240 s and its next but one at 540 s. Both lay a multiple of 300 s after the nodes' start, as did the bad
turn above. The JVM was told to trim the C heap every five minutes, which holds up RocksDB's allocations, and all nodes had started in the same second.
Each now has its own period.

That run also refused 2 requests of 9 million, each alone. By our reading they had waited out their deadline in a pause
of their node, which refused such requests. A pause is no overload, so they now get their row, as a timeout. Neither change has run at full size.

## What is left

- Packets and their tunnels take about 0.8 of a core on each node at 15,000 a second, and the checks 0.3.
- A copy that answers some questions is given 16 times the usual patience, so one that its host starves holds up checks until its strain is known.
- A node stays with a member that feeds it the log late but steadily.
