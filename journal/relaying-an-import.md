# Relaying an import

## The problem

Full size is 1.85 billion rows, and half an hour needs a million a second. On 32 graph nodes and 5 members of the log, of 4 cores each, `39c8443` loaded accounts at
660,000 a second and history at 490,000. We had blamed the slowest writer twice before. This time we polled every node's position twice a second.

No writer was 300 ms behind. The nodes were behind the *feed*, by up to 1.1 million rows. Four followers sent every row to 32 nodes, 770 MB a second in all and up to 250 from
one, which took it 1.3 cores. A node that was 1.5 s behind called itself unready and sat on its chunks. Each loader soon waited for one of those, and the whole import stood for 2 s.
That accident was its only back-pressure.

## Roofline

A row of history is 39 bytes in the log. Through these machines' tunnels, 100 MB a second costs 0.6 of a core at either end, and a packet about 100 µs.

| Limit | Rows of history a second |
| --- | ---: |
| Four followers feed 32 nodes, at 200 MB a second each | 640,000 |
| They feed eight, or the leader feeds them | 1.3 to 2.6 million |
| The median graph node, at 2.7 µs a row with the tunnels | 1.3 million |
| The slowest of 32: one took half as long again for everything, and others lost 1.2 cores to their hosts for minutes | 0.7 to 0.9 million |

So a quarter of an hour, which is 2.1 million a second, is out of reach of this design on these machines. A graph node keeps 9 percent of the transfers and an edge of another 17 percent,
and storing those is two thirds of its work.

## Options for the feed

| Option | Why not, or why |
| --- | --- |
| Send each node only the rows of its shards | It would save a graph node about a quarter. But the mule filter must see every mule's transfers, a proof of "no ring" every leg, and a ledger is copied between nodes with its unannounced rows. Each would need a rule for rows that it never saw, and a mistake there is a wrong verdict. Not built |
| Leave out only the ids of other shards | 26 bytes for 39, with the same trouble in the ledger. Not built |
| A fixed tree of relays | A relay with three readers pays a core, and a slow one holds up all below it. Not built |
| **Chains of relays, which a node leaves when it lags** | Every node still gets the same entries, so nothing above the feed changes. A relay pays for one reader, and slow nodes end up with none |

A relay has only the last 128 MiB. It must not answer "trimmed" for what is older, since a node that hears that for 300 ms throws its data away. It has a message of its own.

## What each step gave

On the 32 nodes, one run each, with the same machines:

| | Accounts | Identifiers | History |
| --- | ---: | ---: | ---: |
| Before | 660,000 | 550,000 | 490,000 |
| Relays; a node that is behind hands its chunks back; 11 s of lag allowed; accounts and identifiers in columns | 1,260,000 | 1,050,000 | 780,000 |

The whole load then took 34.5 minutes, with a member of the log lost midway. The second row also had eight loaders for four. We did not run its parts apart. The columns took an account from 36 bytes to 14. Before them each node had decoded each such row three times, which was 22 percent of its samples.

Now one machine at a time set the pace, while the median node was 55 percent busy. One that lost 1.2 cores to its host held history at 540,000 to 780,000 for minutes. We had expected such spells to last seconds.
So up to one node in ten may *straggle* by 100 s. It is the log that makes a row safe, and the log is not trimmed until three disks hold the row. On 16 graph nodes, eight busy loops for 50 s put one node
22 million rows behind, while the import went on at 690,000 to 1,030,000 a second, against 860,000 to 920,000 before. A machine that is slow throughout still sets the pace, less those 100 s.

The rest came from profiles of the slowest nodes:

| Was | Share of a node's samples | Cure |
| --- | ---: | --- |
| Compactions passing over ids, each a merge operand | 11.6% | An id that the filter of ids has never seen is put |
| Asking the mule filter's index about both accounts of every row | 4 to 5% | A bit set in front of it |
| Hashing the names of every row | 4.6% | Spell out 32 names and then hash them. Here it saved little that we could tell from noise |
| Objects for legs whose id is on another node, and hashing their names again | 3% | Edges go in straight from the columns |
| The mule filter's reads in waves of a few, early in the history | 8% in the background's threads, and their tunnels | They gather for 64 notices |
| An entry every 4 ms | | Entries fill for 15 ms: 84 a second for 165 |

Together, with cheaper pings that came in between, on 16 graph nodes with flags and history but no accounts, for 90 s each on the same machines:

| | Rows a second | Busy time of a graph machine for each row | Packets that it sent a second |
| --- | ---: | ---: | ---: |
| `8cd57e9` | 822,000 | 3.9 µs | 600 |
| `84e0067` | 935,000 | 3.5 µs | 340 |

We did not measure these six apart. Each of 16 nodes keeps twice the share of one of 32.

## What an import leaves

Edges merge lazily during an import and eagerly after it. So the first small checkpoint made nearly all of them due: one full-size node rewrote 5 of its 6 GB in the three minutes
in which traffic began. That was 0.14 of a core on the average node, and RocksDB's compactions took as much. Dropping those merges would cost a fifth of each read and 5 percent of the memory
([edge-storage](edge-storage.md#how-many-runs)). So an idle node still makes them all, and one that serves makes one in six checkpoints.

Our first version spread only the eager merges. A node's shards grow in step, and in `MergePolicyTest` nine checkpoints then still rewrote half of all edges. Now a large lazy merge waits too, until its shard has
too many runs, "large" is a million edges and not two, and they rewrite under a quarter. This was measured only in that model.

## Not cured

On real machines the lead changed up to five times in two minutes of an import, most often with members of two cores. We did not trace why.
