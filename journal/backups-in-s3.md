# Backups in S3, and faster

## An archive in a bucket

An object cannot grow. Only the last of these was built.

| Option | Outcome |
| --- | --- |
| Keep a folder, and upload its finished files | The newest 32 MiB would lie on one disk, for hours on a quiet hub |
| An object for each block, merged later | A restore would race with the deletions, and a locked bucket forbids them |
| An object for each block, every half second | Chosen. That is 173,000 objects a day, so a reader fetches 16 at once, and lists only from its backup on |

Each block is created with `If-None-Match`, and named after the entry before it. So two writers cannot fork the archive: the loser reads the winner's block, and goes on behind it. The same step takes care of a write that arrives after it was given up.
The lease in `lock` only makes the second writer end. It compares no clocks, and nothing saved depends on it.

The client gets its keys from variables or a profile. AWS's default chain would also ask a metadata service, which no test here can stand in for.
All this has met only SeaweedFS.

## Speed

The aim was three times as fast on the same cores. **At first the command needed a quarter of the processor time, but was only 2.6 times as fast on two cores, and 1.5 times on eight.**

Five nodes had 24 cores of an otherwise idle machine with 32 AMD EPYC cores, and 37 million events (`--seed 7 --scale 0.02`). Old and new ran in turns, three times each. The times include reading back. `bench/backup` ran the rows for two cores, just after the same nodes had served those for eight.

| The command's cores | gzip and SHA-256, plain | Zstandard, encrypted |
| --- | --- | --- |
| 2: seconds | 140, 123, 145 | 53, 54, 64 |
| 2: seconds of processor time | 238, 208, 247 | 57, 55, 67 |
| 8: seconds | 89, 85, 93 | 61, 55, 70 |
| 8: seconds of processor time | 162, 152, 164 | 66, 59, 72 |
| Bytes | 3.27 GB | 3.15 GB |

On two cores, part of the gain is the optimising compiler, which the launcher now leaves on for `backup`: the JDK's fast AES needs it.

The command now uses about one core, and eight are no faster than two. So it waits for the nodes, with four pages under way. We did not raise that number, since it is what spares live traffic, and we have not measured what a backup costs that traffic.
A cluster of 28 graph nodes or more has at least 14 pages under way, so it should gain more. No backup at full size has been timed since.

Single runs on a busy machine, with 9 million events, gave each step's processor time. About 13 s of each is the JVM's start and its compilers.

| Step | Seconds |
| --- | --- |
| Before | 48 |
| Zstandard at level 1, and AES-GCM in the place of SHA-256 | 30 and 33, with a profiler |
| Each page is stored as its node sent it, and the next is fetched meanwhile | 28 and 29 |

We had guessed that decoding and encoding each fact was half of what remained. It was not. A frame for each page in the place of one stream, and more threads to receive, were not measured by themselves.

## More pages, at the nodes' pace

A page goes to any node, through a barrier in the log, to the background loop of a copy, back to a query loop and a worker, and out. That is about 40 ms, of which the nodes work for a fraction.
For a backup of 1.25 GB their five background loops worked for 14 to 16 s in all, however many pages were under way. So five nodes could give it in 3 s.

| Pages under way, in single runs on a busy machine, with the nodes still warming | 4 | 10 | 20 |
| --- | --- | --- | --- |
| Seconds | 57, 39 | 28 | 15 |

| Option | Outcome |
| --- | --- |
| Only raise the number | Not kept. Nothing would then spare live traffic, or bound the unpacked pages on one node's heap |
| Skip the barrier once a node's ledger has reached the backup's | Not built. More pages hide that trip, and need no new argument for why a page is whole |
| Many pages, and each node reads four at once, at the pace of a rebuild | Chosen. `CopyPace` already watches how long checks stay owed. The backup has an instance of its own, so that it takes no turn from a rebuild |

The command asks for fewer if its own heap is under 1 GiB, since each shard may hold a part for S3.

### With sixteen pages

`RATE=8000 bench/backup ./ringwatch DIR 0.008 8-31 0-7 0-1` ran 0.3.0 and `8ef68759` in turns on 32 AMD EPYC cores, with 15 to 17 million events. The host took cores from the machine in the new build's second run, and less in both third runs.

| | 0.3.0 | Sixteen pages | Times as fast |
| --- | --- | --- | --- |
| Idle cluster, two cores: seconds | 55, 59, 83 | 16, 24, 24 | 3.4, 2.5, 3.4 |
| Idle cluster, eight cores | 35, 38, 49 | 13, 18, 17 | 2.7, 2.2, 2.9 |
| Beside 8,000 transfers a second, eight cores | 42, 46, 56 | 17, 32, 21 | 2.5, 1.4, 2.7 |
| The median second's p99 before it, in ms | 37, 36, 40 | 36, 45, 40 | |
| And during it | 38, 38, 42 | 40, 54, 46 | |
| The worst second's during it | 39, 67, 53 | 45, 109, 56 | |
| Timeouts before; during | 0, 1, 0; 0, 0, 1 | 0, 1, 1; 0, 3, 1 | |

Nothing was refused, and no checked answer was wrong. A faster backup costs live traffic more while it lasts: 4 to 9 ms of the p99, against 1 to 2.5. That is about what the pace allows before it halves.
In the run that lost cores, the backup took twice as long, which is the pace at work or the host. We did not tell them apart, and did not measure more pages without the pace.

### With twenty

**Sixteen pages missed the aim on eight cores,** where the command still used only three. The release asks for twenty, which is what five nodes read at once, and takes 60 shards in three waves in place of four.
By that count we expected eight cores to be three times as fast as 0.3.0. **We were wrong: it is 2.3 to 2.7 times.** In turns on an idle machine with no live traffic, 0.3.0 took 29.2, 29.4 and 30.4 s, and `13e33dce` took 11.9, 13.0 and 11.4, on three of its cores.
That was another machine than the table's, so we do not know what the four further pages gain. Two cores, full size and S3 were not timed with twenty. Next would be to skip the barrier, and to ask for a shard's empty tables together: even an empty cluster takes one page for each table of each shard.
