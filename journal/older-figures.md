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

These are from before `842b30a7`, under what is now the `strict` policy. [A later entry](figures-of-the-manual.md#the-mule-check) has the command.

`MuleBenchmark` runs the check in one thread on RocksDB and runs of edges, with no network. Each tick brings 150 transfers and allows one
round of questions. The data is `meridian` at scale 0.01, plus a hub with 2 million payers and an identifier with 100,000 holders.

Its checks have no head start, and its flags are saved with no [reading ahead](../docs/searches.md#mules). Each row is the mean of about 90,000 checks. Bytes are those allocated on both sides of each question, with its encoding. A check with no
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

[A later entry](figures-of-the-manual.md#the-searches) has the commands.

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

## Three sites, on quieter hosts

[The full-size cluster that sustained 60,000](sixty-thousand.md#the-fifth-question) got 30,000 a second, with round trips of 7 ms between its three sites and an [archive](../docs/backup.md) running. A site with two seats, but not the leader, was cut off for 45 s. Nothing was refused, and the slowest alert took 2.0 s.

| When | Seconds | The mean second's p50; p99 ms | Timeouts |
| --- | ---: | --- | ---: |
| Before | 61 | 67; 105 | 0.055% |
| The loss | 4 | 71; 381 | 530 |
| While it was away | 41 | 82; 129 | **0.77%**, nearly all in ten seconds in which their hosts starved two of the three members |
| After its return | 60 | 66; 105 | 0.034% |

## Overload on that cluster

| What happened | What banks saw |
| --- | --- |
| 200,000 a second were offered for 20 s | About 88,000 a second were decided, with 0.5% timeouts. Then 2 to 3% timed out for 30 s of resends, and some transfers were still refused when their senders gave up |
| Three nodes with all copies of their shards froze for 2 s, at 30,000 a second | 38,000 timeouts and 61,000 refusals. All was normal within 6 s of the thaw. Counted from the first try, the slowest alert took 5.9 s |

## One node in trouble

Eleven graph nodes and five for the log, on virtual machines of 4 cores, held scale 0.02 and got 22,000 transfers a second, about 70 percent of what they passed in short runs.
There were two runs, of `bb73769` on seed 7 and `a4812ef` on seed 8. Nothing was refused, and the slowest alert took 1.5 s.

```sh
ringwatch bench --dir hub --seed 7 --scale 0.02 --banks --rate 22000 --start-at $B --csv run.csv
bench/faults.py strike --dir hub --id 3 --start 'systemctl start ringwatch' --at $T freeze:leader kill:11   # for each node
bench/faults.py table --csv run.csv --bench-at $B --at $T freeze:leader kill:11
```

| Fault | Timeouts | Seconds that missed a limit |
| --- | --- | --- |
| The leader is frozen for 5 s, or killed | 1,900 to 3,800, or 0.15 to 0.3% of a minute | One or two |
| The leader runs for 10 ms of every 30 | 200 and 1,100 | Until the second or third |
| The leader's network is 10 ms slower, once | 90 | The third |
| The leader is restarted | Twice as in a calm, and once 114 | None or one |
| A graph node is frozen or killed | 50 to 90 | The first |
| A graph node or follower is starved, a graph node is 10 ms further away, a follower is frozen or killed, or a writer is held for 2 s | As in a calm | None |

Single seconds with 30 to 120 timeouts also came long after a fault, or with none. Once a leader that had been elected 13 s before turned slow, which cost 770.
[The journal](one-node-in-trouble.md) has earlier and worse runs.

Five nodes and the client on one machine of eight cores got 1,750 a second at scale 0.001, 70 percent of what passed there, once. Nothing was refused, and all was normal after a second, or three with a starved leader.
The leader cost 227 timeouts when frozen, 19 when killed, 11 when starved and 6 when restarted. A starved follower and a held writer cost none.

## One machine

Five nodes and the client shared a virtual machine with 32 AMD EPYC cores and 125 GiB, without TLS.

`bench/one-machine 33871 0.003 --banks --rate 45000 --warm-up 25 --seconds 15 --approvals 0 --costs` ran three times on each build, in turns. Each had its own client and default rules, and all six runs passed.

| At 45,000 a second | `81ae938e`, graded | `842b30a7`, strict |
| --- | --- | --- |
| p50 ms | 24, 24, 24 | 32, 28, 27 |
| p99 ms | 51, 50, 52 | 94, 60, 56 |
| The nodes' cores | 17.7, 17.2, 17.8 | 16.0, 16.3, 15.7 |

The older build's first run had the busiest host, and timed out 0.07 percent. The others timed out under 0.001.

| `bench/costs 9307 0.01`, three runs of each in turns | `d054080` | 0.1.0 |
| --- | --- | --- |
| Fixed cores | 2.76, 3.05, 3.12 | 6.36, 6.75, 5.85 |
| Milliseconds of processor for each added transfer | 0.356, 0.246, 0.247 | 0.390, 0.425, 0.477 |
| p50; p99 ms at 3,000 a second | 18; 41 | 20; 32 |

`bench/one-machine 9311 0.05 --banks --rate 40000` ran once on `d054080`. In ten minutes 0.003 percent timed out, nothing was refused, and no second's p99 was over 143 ms.
It was stopped before it had checked the answers and alerts, so **that rate is not shown to be sustained**. [The journal](ten-minutes-on-one-machine.md) has a whole run of seven minutes, and a miss at 50,000.

### Beside earlier versions and PostgreSQL

Each held scale 0.005 from seed 9311 on that machine, in turns, twice, with the admin's token. A rate ran for 12 s, or 8 s for PostgreSQL. Cells give the p99 in ms of each round.

```sh
NODES_FROM=OLD/ringwatch bench/one-machine 9311 0.005 --rate R --warm-up 5 --seconds 12
bench/postgres/run --seed 9311 --scale 0.005 --rate 8000 --warm-up 3 --seconds 8 --sample 20 --timeout-percent 1
```

| | 8,000 a second | 20,000 | 40,000 | 60,000 |
| --- | --- | --- | --- | --- |
| `396b2e0`, whose answers were not checked | 42; 40 | 55; 51 | Collapsed | |
| 0.1.0 | 36; 34 | 50; 47 | 0.53% timeouts; 77 | Collapsed |
| `17c29f2` | 35; 33 | 39; 38 | 41; 42 | 47; 49 |
| PostgreSQL, with one copy and only the ring check | 41; 41 | Its limit was 14,000 and 13,000, with 0.4% of checks cut off | | |

## Just started, on eight cores

`bench/cold-start 0-7 8-15 7401 --rate 3000 --seconds 10` starts five nodes on eight cores of that machine, loads scale 0.001 and sends from the first second. Three runs of three passed, on seeds 7401 to 7403 and `d054080`,
with a p99 of 62 to 69 ms and at most 0.003 percent timeouts. `up` took 10 to 12 s.

## Cold edges on one disk

Five nodes shared 18 cores and one disk of a busy machine, at scale 0.02.
Each rate ran once, for 15 s, on a build that did not pool, and both missed at 6,000:

| Memory for each copy of a transfer | Highest rate that passed |
| --- | --- |
| No limit | 20,000 a second, the highest that was measured |
| 16 bytes, in a control group that counts the page cache | 8,000 |

```sh
CGROUP=GROUP RATES="4000 6000 8000 10000" WARM_RATE=2000 WARM_SECONDS=40 bench/memory DIR 40417 0.02 16 --seconds 15 --warm-up 8 --costs
```

With pooled caches, one run at 9,000 a second read the disk 2.1 to 3.0 times for each transfer, and [missed in four stalls](fewer-cold-reads.md#pooling). Its highest rate has not been measured.

## Restoring small backups

Measured on four cores of a shared AMD EPYC virtual machine, with the files in the page cache. Each figure is the worst of three runs, but for the replay on five hosts, which ran once.

| One host of | 5 | 15 | 30 or 33 | 66 |
| --- | ---: | ---: | ---: | ---: |
| `restore` of a backup with 5.5 million transfers, of which 2 s are the start | 7.8 s | 5.7 s | 4.4 s | |
| Live transfers replayed a second, by `ReplayBenchmark FOLDER 6113 12 5 15 33 66` | 290,000 | 660,000 | 1,070,000 | 2,030,000 |

## Full size with 0.2.0

| Hosts | Rate a second | Seconds | p50 ms | p99 ms | Timeouts | Busy cores | Steal | Result |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| Quiet | 60,000 | 600 | 45 | 101 | 0.048% | 72 | 0.35 | pass |
| | 75,000 | 70 | 62 | 141 | 0.45% | 85 | 0.21 | miss |
| Busy | 30,000 | The first 340 | 52 | 98 | 0.038% | | | The latencies are the mean second's |
| | | All 600 | | | 1.35% | 70 | 0.53 | miss, with 4.3 million refusals |
| | 60,000 | 50 | 71 to 82, by client | 164 to 186 | 2.0% | | 0.67 | miss, with 784 refusals |

The run that passed checked 152,721 plants, the evidence of 10,500 alerts and 30 approvals, and its slowest alert took 3.0 s. Its medians at the node were 9 ms for saving, 11 for announcing, 4 for checking and 9 for recording, and their p99s 30, 32, 55 and 28.
