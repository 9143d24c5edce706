# Figures of the parts, from older builds

The manual gives only figures of today's code. These were measured before later changes to the stores, the admission and the checks, and were not repeated.
They show the order of magnitude, and how to measure again. [The figures of release 0.1.0](figures-of-0.1.0.md) has those of whole clusters.

## Commands

One run of each with release 0.1.0, in seconds from start to exit, on five local nodes with heaps of 1 GiB. Other work kept the 32-core AMD EPYC
virtual machine at a load of 65 to 105. The data is from `generate data --seed 11 --scale S --live N`.

| Command | Scale 0.0005, 30,000 live | Scale 0.005, 300,000 live |
| --- | --- | --- |
| `generate` | 2.0 | 5.3 |
| `import` (750,000 and 7.5 million transfers); again | 4.7; 3.2 | 26; 6.1 |
| `submit` | 3.7 | 17 |
| `status`; `token create` | 0.4; 0.8 | 0.4; 1.0 |
| `audit` | 4.9 | 13 |
| `export postgres --once` | 2.2 | 5.4 |
| `backtest`; with a tenth of the live transfers as `--sample` | 1.8; 1.8 | 2.2; 6.1 |
| `bench`, beyond the time that it sends | 5.6 | 8.8 |
| `backup` (81 and 822 MiB); `up --restore` | 4.4; 13 | 16; 37 |
| `nodes add`; then `nodes remove` | 7.1; 11 | 6.6; 20 |
| `down`; then `up` | 2.5; 8.9 | 5.4; 13 |

On both clusters a page of 10,000 decisions, 1,000 alerts or 1,000 cases, and each of the console's queries, took under
50 ms (medians of five calls by `curl`).

## The console

These figures are from release 0.1.0. The next two tables are from a 32-core machine that other work kept at a load of 40 to 150.

| Five nodes at scale 0.001, deciding 600 transfers a second; 454 of each call over HTTP | Median, ms | Worst, ms |
| --- | --- | --- |
| 100 cases, in any order | 39 to 54 | 138 |
| A case | 24 to 31 | 115 |
| 100 timeouts | 53 to 68 | 172 |
| Search, neighbours | 22 to 39 | 116 |

The ranges cover three runs. In them the decisions' p99 was 99 to 116 ms, and in three runs without queries 74 to 120 ms.

On the demo's cluster a case with 100,000 alerts opened in 14 ms and one with three in 13 ms (medians of 21). Exporting
the large one as CSV took 7.5 s, and rejecting all its transfers 9.6 s.

The test class `CaseworkBenchmark`, given a folder and `2000000`, reads 2 million alerts in 1.6 million cases, with one thread for all 60 shards. Two runs:

| 100 cases | Median, ms | Worst, ms |
| --- | --- | --- |
| Largest | 32 to 86 | 858 |
| Largest, after closing the 10,000 largest | 117 to 137 | 187 |
| Oldest or newest | 10 to 18 | 60 |
| Oldest or newest, with a filter that reaches the bound | 204 to 351 | 699 |

At scale 0.05, on 34 virtual machines of four cores with 2.2 million decisions and 512,000 alerts and no traffic, by
`curl` with a new TLS connection each time, three calls of each:

| Call | Slowest, ms |
| --- | --- |
| Queues of cases; of timeouts | 188; 221 |
| A case; a transfer; the overview | 98; 56; 46 |
| Search; the neighbours of a hub | 113; 56 |

## Exports

The figures are from release 0.1.0, whose PostgreSQL export did not have the transfers' columns.

`export … --once` on a backlog of 806,758 decisions, 149,882 alerts and 86,542 cases, timed between its first and last
line. Five nodes, the target and the exporter shared a 32-core AMD EPYC virtual machine that other work kept at a load
of 110 to 135. Each cell spans three runs.

| Target | Decisions a second | With alerts | With cases | Exporter's CPU for each decision |
| --- | --- | --- | --- | --- |
| PostgreSQL 15, default settings | 36,000 to 39,000 | 6,700 to 7,200 | 3,800 to 4,100 | 23 µs |
| Kafka 4.4, one broker | 45,000 to 56,000 | 8,400 to 10,300 | 4,900 to 6,000 | 27 to 30 µs |

Reading the feeds in the exporter's request sizes, at 30,000 decisions, 5,000 alerts and 3,000 cases a second, left the
p99 of `bench --rate 500 --seconds 15` at 68 to 86 ms on that machine. Without the reader it was 72 to 144 ms. The exports
have not been measured while a cluster decides 30,000 transfers a second.

Keep exporters and targets off the nodes' cores. With both exporters catching up on the nodes' own overloaded machine, that
p99 rose to between 1.0 and 2.7 s, and each exporter fell to about 20,000 decisions a second.

## The mule check

These are from before `842b30a7`, under what is now the `strict` policy. [The manual](../docs/mules.md#cost) has the command.

`MuleBenchmark` runs the check in one thread on RocksDB and runs of edges, with no network. Each tick brings 150 transfers and allows one
round of questions. The data is `meridian` at scale 0.01, plus a hub with 2 million payers and an identifier with 100,000 holders.

Its checks have no head start, and its flags are saved with no [reading ahead](../docs/mules.md#a-new-flag). Each row is the mean of about 90,000 checks. Bytes are those allocated on both sides of each question, with its encoding. A check with no
question counts as one round. `high_risk_flow` reads the row of 1% of payees besides.

| While | Found | Questions | RocksDB reads | Rounds: mean / p99 / max | Bytes |
| --- | ---: | ---: | ---: | --- | ---: |
| nothing special happens, also right after an import or a restart | 7% | 0.64 | 0.11 | 1.1 / 2 / 3 | 1,800 |
| 2 flags a second are set or removed | 7% | 0.64 | 0.11 | 1.2 / 5 / 9 | 1,800 |
| 100 flags a second are | 7% | 0.66 | 0.13 | 4.0 / 10 / 11 | 2,300 |
| the hub is paid, from its first transfer on | 7% | 0.65 | 0.11 | 1.1 / 2 / 25 | 6,100 |
| a holder has just been flagged | 8% | 2.2 | 2.1 | 4.6 / 68 / 79 | 9,000 |
| the hub has just been flagged | 8% | 4.0 | 3.9 | 2.1 / 4 / 12 | 16,500 |
| a provider is flagged | 54% | 8.6 | 7.6 | 2.0 / 7 / 15 | 31,500 |
| any of those flags has just been removed | 8% | 0.65 | 0.12 | 1.1 / 2 / 17 | 2,200 |

Two limits were timed on five nodes that were short of cores. With a flagged hub, 17 payments a second to holders of an identifier of 100,000 got their sender refused for 30 s.
Testing a hub of 200,000 payers against the sketches of over 400 flagged hubs took about 5 s, on six cores.

## Searches

[The manual](../docs/search.md#figures) has the commands.

`SearchBenchmark` runs all checks in one thread, as one node sees `meridian` at 60,000 a second: it follows every live transfer and judges one in eight. The data is
synthetic, and an eighth of its live transfers close a ring. Times come from a model of a network, which is slower than the machines that we measured, and serve only to compare designs.

| For each transfer | Questions | Probes | Waits in a row | Modelled ms to the verdict | KB sent | KB allocated |
| --- | --- | --- | --- | --- | --- | --- |
| The whole check | 4.8 / 29 / 47 | 8.9 / 97 / 960 | 2.4 / 5 / 6 | 42 / 85 / 107 | 1.9 / 19 / 140 | 50 / 520 / 2,800 |
| `ring` | 3.9 / 27 / 45 | 8.9 / 97 / 960 | 2.3 / 5 / 6 | 39 / 81 / 105 | 1.5 / 19 / 140 | 44 / 510 / 2,800 |
| `mule` and `near_mule` | 0.8 / 5 / 10 | | 2.1 / 4 / 5 | 38 / 73 / 93 | 0.3 / 2.8 / 4.0 | 4.9 / 36 / 53 |
| `high_risk_flow` | 0.08 / 1 / 13 | 0.05 / 1 / 9 | 2.0 / 2 / 4 | 35 / 58 / 79 | 0.01 / 0.08 / 3.1 | 0.8 / 5 / 65 |

Cells are mean / p99 / p99.9 under the default rules, from one run on 150 million transfers with 11 groups of shards and 400 MB of cached lists. Its seed was used for tuning, and it was made without `Lookahead` and packed slices, which [add 0.3 questions and save nearly a third of a ring check's bytes](no-single-cure-for-rounds.md). The waits are the rounds and
trips through the log that led to the verdict, so a check that is through by its notice has two. A larger graph [costs more](ring-search.md#under-20-ms).

`RegionsBenchmark` gave this before `842b30a7`:

| Transfers from one copy of `meridian` into another, with no proof | Checks | Over 1 s of CPU | Over 5 s |
| --- | --- | --- | --- |
| 3 million transfers in each | 100 | 3 | 1 |
| 75 million in each | 300 | 48 | 45 |
| 75 million in each, with a window of one day | 300 | 0 | 0 |

## The stores

Each store was measured alone, the live facts three times and the rest once, on a 32-core AMD EPYC virtual machine that other work kept at a load of 6 to 190.
So times are pessimistic, and elapsed times most of all. The data is synthetic, and the files were in the page cache.
The tables of edges and of an import are from release 0.1.0. [The journal](loading-in-ten-minutes.md) has newer figures for an import.

| Edges: a full-size node of 24 shards and 300 million entries | |
| --- | --- |
| Bytes a transfer: after the import; after an hour of live traffic | 49.0; 47.1 |
| Runs a shard, likewise | 5.0; 4.3 |
| CPU an entry in the import: making and adding; sealing; merging | 0.37; 0.66; 1.13 µs |
| The import: elapsed; written | 627 s; 62 GB |
| CPU for `announce` and `freeze`: p99.9; worst | 0.2; 2.2 ms |
| CPU for a slice of any account; of one picked by its traffic | 1.5 to 2.1; 2.9 to 3.1 µs |
| CPU for a slice of 32 edges from a hub of 2 million | 20 to 21 µs |
| CPU an entry in a rebuild: sending; loading | 0.12; 0.13 µs |

| Facts: 20 million transfers | |
| --- | --- |
| Bytes a transfer with its id | 64 |
| CPU a transfer, with compaction and making the data | 3.9 µs |
| A batch of 500 transfers: p99; worst | 1; 67 ms |
| Just after a restart, reading a new id; a known id; a transfer | 8; 36; 13 µs |
| Opening | 333 ms |

| Live facts: 3.4 million transfers with rows and alerts, on 6 million past ones in 22 shards | |
| --- | --- |
| CPU a transfer: appending; entering RocksDB; flushes; compactions | 1.3; 0.6; 0.5; 4.2 to 4.5 µs |
| Bytes a transfer; files in all | 106; 124 |
| Reading a past transfer; a live one | 12 to 13; 11 to 12 µs |

| An import: one node with a tenth of the shards reads every row | Accounts | Identifiers | History |
| --- | --- | --- | --- |
| Rows a second | 1.6 million | 2.3 million | 1.9 million |
| CPU a row: the writer; all threads | 0.50; 1.4 µs | 0.39; 0.9 µs | 0.46; 1.3 µs |
| An entry of 10,000 rows: p99; worst | 36; 122 ms | 15; 347 ms | 16; 143 ms |

Decision rows and alerts come on top of these bytes.

Run again on 0.2.0, at the lowest priority of an overloaded machine, the facts took 62 bytes and the live facts 144. RocksDB's compactions had hardly run by the end (0.04 µs a transfer), which we take for the cause of the difference but did not check.
`MuleBenchmark` still gave 0.64 questions a check and a filter of 5.6 MB.
