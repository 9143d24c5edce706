# An import that waited for nothing in particular

## The problem

At full size an import ran at 600,000 rows a second with every machine half idle, and no thread above 40 percent of a core. So something other than work set
its pace. Reading the path found five waits.

| Wait | Cure |
| --- | --- |
| A loader had 32 chunks under way, counted from its oldest. So one slow answer stopped it, and one follower of the log, which fed eight nodes, was always slow | 128 may be unanswered, among the last 256 |
| Chunks took turns among the nodes, so a wider window would have ended up waiting at the slowest | Each goes to the node with the fewest |
| A node had four chunks under way, and one at a time after a slow save | 16, bounded by bytes and by the age of the oldest |
| The leader had three entries under way, however full | Six, when a full one waits |
| All nodes stopped while a writer's oldest work was too old | See below |

A resumed run now sends its last 256 chunks again, not 32, to hear their conflicts.

## Age is the wrong measure

With only the first cures the import got slower. Once all nodes have stopped, the oldest work of the slow writer stays too old until its queue is empty. So the
import came in bursts, and even the slowest writer idled. Now a writer is behind while it has more rows left than it wrote in the allowed time. That ends as soon as it has made room. It also
sees a node that has stopped reading the log because its backlog is full, whose oldest work can look young.

`ImportPaceTest` has six simulated nodes with hops of 3 ms, writers of three speeds and one starved machine. In rows a simulated second:

| | The slowest writer can do | The import did |
| --- | ---: | ---: |
| Four chunks a node, and age | 6,060 | 6,300 to 6,400, all that its depth allowed. Its writers were still falling behind |
| 16 chunks, and age | 6,060 | 5,300 to 5,400 |
| 16 chunks, and rows left | 6,060 | 6,030 to 6,080, with a steady lag |
| The same, as the test stands | 12,120 | over 95% of that |

## On real machines

With 11 graph nodes and 5 for the log, each of 4 cores, at scale 0.1, history went in at 530,000 rows a second. Each node kept 27 percent of the rows, and the graph
machines were 85 to 94 percent busy. So work now sets the pace: the writer took 24 percent of the samples, entering facts 14, sealing and merging 13, and RocksDB's threads 18.

One of four loaders got a third of the others' share. A window that gains one for each quick answer and loses one for each slow answer keeps whatever share it has.
After its first slow answer it now grows by a fixed step and shrinks by a share, as TCP's does.

On five cold nodes that share 8 cores, scale 0.001 loaded in 14.3 s at `1b71f3d`, against 17.0 at `1812168`: medians of three runs in turns on a quiet machine, with all other
changes between the two included. There the cores are the limit: at scale 0.002 the compilers took more of a node than its writer did.

Every node still reads every row. The members of the log were 30 to 50 percent busy in that run, so feeding each node only its share was not built.
