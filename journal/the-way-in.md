# Parsing, HTTP and the front loop: a flat profile

## The problem

At scale 0.1 on 38 machines, 60,000 transfers a second cost the front loops 89 µs each, HTTP 61 and the writers 39, where the [roofline](roofline.md) allows 10, 18 and 20. Together that is a quarter of a graph node.
New checks of names had also made the main job dearer, and changes of reference data slower.

## What the profiles showed

Eight graph nodes were profiled, at `37b8aaa1`.

| Thread | Where its time went |
| --- | --- |
| HTTP | Netty's and Vert.x's codec about 42%. TLS, the socket and sleeping about 28%. Parsing 10%, the reply's JSON 7%, and tokens, memory and metrics most of the rest |
| Front | Sleeping, and waking other threads, 25%. The tick 13%. The ledger 11%. The mule filter 9%. The console's pulse and the metrics 6% |
| Writer | Edges 12%, the ruling on the id 11%, rows and alerts 23%, handing facts over 18%, what checks do at a notice 10% |

We had expected the checks of names to stand out. They were 2% of HTTP. Reading a request and writing its reply take 3 µs in a warm loop and 10 µs on a node, and following a transfer through the ledger 0.1 µs and 0.25.
So most of the distance to the roofline is cold caches and wake-ups, at 1,800 requests a second for each node, and no item of ours is large. The codecs were the largest, with 5% of all threads together.

## What changed

| Change | By itself |
| --- | --- |
| An ordinary IBAN passes all rules in one look. A UUID is packed by table. An id that ends in a usual UUID is not unpacked to look for capitals. Patterns are skipped where a loop rules them out | The rows for JSON and reference data below |
| Whether a UETR is a filler is worked out once. It took three patterns, over ten times for each transaction | Most of the rows for pacs.008 below |
| A change passes one barrier. Its read of the shards passed one, and its offer another | One new row: 42 ms to 31, which is two trips for three |
| An entry's lists are sized at once | `LedgerCosts`: 381 bytes of garbage a transfer to 287, with 12 in a batch. No time showed |
| The pulse keeps a time for each entry, not for each position. Rows and alerts are counted by the run | Aimed at 5% of the front loop |
| The sieve of mules has three bits a key, not one | Aimed at 3% of it |
| Streams are gone from the nodes' statuses and the filters' sizes | Aimed at 5% of it |
| A token is hashed once, and the last reply's series is kept | Aimed at 3% of HTTP |
| Nested codecs are constants to the compiler, and lists are read in plain loops | Aimed at part of the 5% |
| One event loop for four cores, not for eight | One loop is full at 30,000 to 50,000 requests a second, and seven cores had only one. Four cores still have one |

**The gains that are only aimed at did not show.** We ran old and new nodes in one cluster, twice, but other work kept the machine at a load of 80 to 120 and the cluster refused throughout. Their costs differed by less than their shares of the traffic did.
By the profile, all of this is worth a tenth of HTTP and a seventh of the front loop, or 2% of a node.

`WaysInBenchmark` reads a body and writes its reply, in one thread. These are µs for each row, in three runs of each build in turns, on that busy machine.

| Body | `874211d1` | `6ad97750` | KB of garbage |
| --- | --- | --- | --- |
| One JSON object | 3.4, 3.0, 2.9 | 2.9, 2.4, 2.9 | 3.5 to 3.1 |
| NDJSON of 100 | 3.1, 2.3, 2.1 | 1.7, 2.0, 2.2 | 3.0 to 2.6 |
| NDJSON of 10,000 | 3.1, 2.4, 2.5 | 1.9, 1.7, 2.2 | 2.8 to 2.5 |
| pacs.008 of one, to pacs.002 | 28, 28, 29 | 15, 17, 18 | 30 to 22 |
| Of 100 | 19, 24, 21 | 14, 12, 13 | 18 to 10 |
| Of 10,000 | 23, 24, 25 | 13, 16, 16 | 18 to 10 |
| 10,000 accounts | 4.1, 3.4, 3.4 | 1.9, 1.9, 2.2 | 5.0 to 2.9 |
| 10,000 identifiers | 5.6, 4.7, 4.4 | 2.9, 3.0, 3.0 | 4.5 to 2.9 |

## The other ways in

`bench/ways_in.py`, as it then was, and `bench/changes.py` send one request at a time over HTTP/1.1. Five nodes shared six cores, with the quick compiler and the thrifty pace. Each build ran once, and cells are medians in ms. Others' changes lie between the builds too.

| Request | `37b8aaa1` | `ccc35231` |
| --- | --- | --- |
| NDJSON of 1; 100; 10,000 | 32; 43; 607 | 32; 41; 758 |
| pacs.008 with a `TxId` | 32; 53; 1,134 | 32; 50; 974 |
| pacs.008 with a UETR | 43; 64; 1,405 | 42; 53; 1,378 |
| One new account; 10,000 | 42; 273 | 31; 269 |
| 200 changes of one flag by eight senders | 1,810 | 1,810 |

A plain client costs the [HTTP layer](figures-of-the-manual.md#the-http-layer) about 12 µs more than one on HTTP/2. The worst gap in processor time was pacs.008, which is nearly halved.
The worst in waiting is a UETR, which is looked up in capitals before it is saved, since JSON may have stored it so. That round stays.

**Why changes had become slower.** For one row it was the second barrier. For 10,000 it is the checks of names, the read of each row's history, and the same barrier, which is little there.
That script's accounts are no IBANs, so the short cut misses them: their checks were still a fifth of the time of the threads that handle them, and the histories an eighth. This gap is not mended.

## All ways at one rate

Sending one request at a time hid the costs, since its random accounts had nothing to check. `bench/ways_in.py` now sends the workload's own traffic by each way in turns, at 2,000 a second, beside our own client, and reads the nodes' processor time.
[The figures](figures-of-the-manual.md#the-ways-in) show that a plain HTTP/1.1 client loses nothing that we can measure at that rate, and that a connection for each request costs a quarter more.

**The worst gap was a large pacs.008 with UETRs.** On six crowded cores 10,000 took 13 and 24 s, against 5.8 and 8.5 with a `TxId` alone. The profile had the look-ups at 2% of the node, so the time was waiting.
The pacer steers a large request by the latency of its lines, to a fifth above the cluster's base. The look-up adds a round to each line, whatever the load. The pacer took that for a queue, and cut its limit.

| 5,000 transactions, seconds, three turns on one cluster with switches | |
| --- | --- |
| With a `TxId` alone | 4.4, 4.1, 2.9 |
| With UETRs | 12.3, 9.3, 10.0 |
| The look-up of a paced line does not count as latency. Chosen | 9.9, 5.2, 3.8 |
| The look-up is urgent, while that budget is nearly unused | 9.7, 5.9, 6.3 |
| Both | 6.6, 4.5, 4.8 |

In the simulator, with 8 ms on every wire, 3,000 such lines took 18.3 s against 3.2. `ClientsTest` now holds them to half as long again. A line's deadline still includes its look-up, and so do the counts of slow and late answers.
Urgency was meant for single payments, and gave them nothing clear: medians of 110, 77 and 60 ms against 105, 97 and 59. It would also spend what slow checks need, so it stayed a switch in that one experiment.

## Files, feeds and the console

`bench/commands` times these at any size. Reading its figures and the code behind them gave four gaps. Each figure is from one run on six crowded cores, and those of calls are medians of seven.
The large run, of 3 million rows and 200,000 live transfers, got only as far as `submit`: 54 s to import, 72 to import again and 101 to submit.

| Gap | Cause | Cure |
| --- | --- | --- |
| `submit` took 6 to 10 s for 100 lines, and 19 s for 20,000 | Its small requests doubled only after an answer in under 45 ms. On a crowded machine, or across sites, none is | It doubles what an answer took beyond the quickest, and grows while the sum is under 90 ms. 5.8 s became 4.8, of which any command takes nearly 3 there |
| A page of 10,000 decisions took 66 ms, and with their transfers 211. Exports to PostgreSQL read the latter | Each transfer unpacked its block anew | One scan of each shard. It gives up after four transfers for each wanted one, since an import may lie between. What the transfers add fell from 107 ms to 67 |
| A repeated import kept the front loop busy | After each reply, a courier went through all the batches that wait for room, which is quadratic | They wait in a line for each group, and only heads are tried: from 13% of that loop to 7%, and 107 s of the nodes' time to 102, in one run each |
| `import` of a file that is already saved takes longer than the first: 24 s against 17 for a million rows | It looks up the last two million ids, one by one, to name those that were taken | **Not mended.** It has that bound, and a cure needs a new question or a record of what the first run was told |

## The JVM

Five nodes of one cluster each had other flags, so that all met the same traffic and the same noise. Each comparison was run once, at 2,000 to 3,000 transfers a second for each node. Nodes with equal flags differ by a few percent, and their checks by up to 15.

| Flags | Processor time | Pauses | Verdict |
| --- | --- | --- | --- |
| As they are | | mean 6.5 ms, longest 16 | Kept |
| Regions of 8 MiB, promotion after one collection | The same | 5.7 and 15, but three times the bytes promoted | Too little to change without a run at full size |
| ZGC | 1 to 8% more, and three times the collector's | 0.1 | No: it saves pauses that took 0.25% of the time on 38 machines |
| The parallel collector | 5 to 11% less | 15 and 29, and a full collection would come | No. It bounds what G1's barriers cost |
| Less inlining | Checks 6% more; compiling 40% less | | No |
| No traps for paths that were never taken | 8 to 13% more; compiling 15% less | | No |

We had guessed that a node is slow for minutes because it compiles the same methods again and again. It makes about 5,500 optimising compilations of 4,700 methods, in 30 to 60 processor seconds, and only one in eight is thrown away.
The minutes are that work, done at a low priority on a busy machine. We had also feared that a fault would throw hot code away when it is most needed. Pausing one node for a second cost the others about 24 methods each, and no time that showed.

## Not built

| Idea | Why not |
| --- | --- |
| Our own HTTP/2 under the route for transfers | The only way to HTTP's roofline: about 20 µs a transfer, or 2% of a node. It would be a second server, with its own flow control, facing the banks |
| Storing a weak alert's evidence without unpacking it | 2 µs a transfer, for a second writer of a stored format |
| Edges from a transfer's packed bytes | 1 µs |
| Opening an entry without its two copies | 6% of the garbage and 2% of the front loop, but transfers would pin the whole entry |
| The tick on an entry's wake-up | A tenth of the front loop's wake-ups, and every simulated schedule would change |
