# Runs and estimates that left the manual

The manual had grown to 81,000 words, with no tutorial, and many of its pages recounted runs or repeated the code's thresholds. It was rewritten for a newcomer.
A call's finer rules went to `openapi.json`, internals to the packages' Javadoc, and the runs and estimates came here, as they stood during the work on 0.4.0. [The manual](../docs/performance.md) has today's figures.

A rate is *sustained* if it meets every condition for ten minutes. **Full size misses 60,000 a second:** most minutes meet it, and bursts spoil the rest.
Requests are single JSON from 40 banks' tokens, under the default rules, unless a section says otherwise. Our client sends up to eight that are due together to one node, which saves packets. Sizing turns these figures into machines.

## Full size

`meridian` at scale 1 ran on 33 graph nodes and 6 for the log, with TLS and three clients. Each node was a virtual machine with 4 AMD EPYC cores and 16 GiB, whose traffic passes through tunnels on its own cores.
Their speed varies. *Steal* is the cores that the mean graph machine lost to its host's other tenants. Each further tenth of a core nearly doubles the timeouts. Each run was made once.

```sh
ringwatch init --dir hub --log-only 6 --hosts H1@a,…,H39@c       # then `ringwatch node` on each host
ringwatch generate --dir hub --seed 90417 --scale 1 --part 1/9   # three parts on each client, of eight cores
export RINGWATCH_JAVA_OPTS='-Xms10g -Xmx10g -XX:+AlwaysPreTouch'
ringwatch bench --dir hub --seed 90417 --scale 1 --rate 60000 --warm-up 90 --banks --approvals 4 \
    --part 1/3 --start-at $T --report 1.json --csv run.csv
ringwatch bench-merge 1.json 2.json 3.json
bench/plot seconds <run.csv >run.svg
```

The rules were the defaults, with `release_clean_timeouts` set. Loading took 14.6 minutes. The nodes were then restarted, and were ready in 32 s.

| At 60,000 a second | Seconds | p50 ms | p99 ms | Timeouts | Refusals | Steal | Result |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| From two minutes after the restart | 600 | 56 | 7,733 | 0.51% | 954,000 | 0.26 | **miss** |
| Its last nine minutes | 540 | | 102 to 224, by each minute's mean second | 0.16% | 4,300 | 0.26 | miss |
| While a lost machine's shards were rebuilt, which took 5.6 minutes | 425 | 69 | 6,079 | 2.3% | 717,000 | 0.29 | **miss** |

No checked answer was wrong, among 249,690 plants, the evidence of 27,098 alerts and 12 approvals. The slowest alert took 3.3 s. Every node had 1.9 GiB of memory available or more. [The journal](a-flight-record.md#the-third-question) explains the bursts.

| A transfer's mean wait at the node, in the last nine minutes | ms |
| --- | ---: |
| Being let in | 5 |
| Saving; announcing; recording the verdict. [Each is a trip through the log](a-trip-through-the-log.md) | 13; 15; 13 |
| Checking, after the notice | 9 |

A cluster that has just started runs slower code. At scale 0.25, a sudden 30,000 a second was partly refused for 17 s, and 0.19 percent of its first 70 s timed out.

The rest of this section is of 0.2.0, with five nodes for the log, on two clusters. The *quiet* one had seed 60917 and [an early build](sixty-thousand.md#the-fifth-question), and the *busy* one seed 41877 and [later builds](the-targets-at-full-size.md).
The quiet one sustained 60,000 a second, with 0.048 percent timeouts and a p99 of 101 ms, at a steal of 0.35. The busy one timed out 2.0 percent at a steal of 0.67.

![One client's latency through the quiet cluster's ten minutes](img/full-size-ten-minutes.svg)

### More nodes

| Graph nodes | Scale | Passed | Missed | Steal |
| --- | --- | --- | --- | ---: |
| 16 | 0.25 | 35,000 a second, with 0.04% timeouts | 40,000, with 0.21% | 0.4 |
| 33 | 0.25 | 60,000, with 0.09% | | 0.44 |
| 33 and 33 mirrors | 1 | | 100,000, with 0.17% and a p99 of 122 ms | 0.27 |

Each rate ran for 60 to 80 s. The mirrors joined the quiet cluster, and no lower rate was run on them.

### Less memory

The busy cluster was restarted with 16 bytes of memory for each copy of a transfer, a third of what its edges need. The memory that this freed was filled, so that no cache could use it.
As the rate rose, timeouts passed 0.1 percent near 20,000 a second. At 28,000 they were 0.42 percent. At 42,000 they were 6 percent, with refusals, and each transfer read the disks 4.2 times.

### Faults

The busy cluster got 30,000 a second, at a steal of about 0.5. The sites were 7 ms apart in the first four rows. On [the quiet cluster](older-figures.md#three-sites-on-quieter-hosts) the sites cost far less.

| What happened | What banks saw |
| --- | --- |
| Nothing, for 63 s | 0.17% timeouts, and a p99 of 137 ms in the mean second |
| The leader's site was cut off for 45 s | No refusal and no late alert. 25,400 timeouts in the first 3 s, and then 4% |
| It returned | No refusal, and 1.3% timeouts in that minute |
| A site returned after 15 minutes, during a backup | No refusal and no late alert. 0.38% timed out in that minute, as before it. The site was ready after 3.6 minutes |
| Ten nodes took a newer build one by one, all five of the log among them, during a backup | No refusal, and 0.12% timeouts against 0.08% before |
| Three nodes with all copies of their shards froze for 2 s | 42,500 timeouts and 66,900 refusals, which went on for 5 s after the thaw. The slowest alert took 5.2 s |
| The same at scale 0.25, where that rate is half the capacity | 44,800 timeouts and 33,800 refusals, which ended within 1 s. All was normal in 3 s |
| 120,000 a second were offered for 20 s | 53,500 a second were decided, 41,000 of them in time, with 1.8% timeouts. In 30 s of resends 7% timed out. Two clients saw every alert within 2.3 s, and the third some after 30 s |

### Loading, restarting and restoring

| What | Took |
| --- | --- |
| Loading | 10.0 minutes on the quiet hosts, and 14.6 on the busy ones |
| Restarting a graph node, at 30,000 a second | 19 to 67 s, for five nodes |
| Refilling an empty disk, mostly at 20,000 a second | 6.6 minutes |
| Writing a backup of 172 GB, from a machine of eight cores | 43 minutes, before it is read back |
| From killing all nodes until all of a restored cluster were ready | 16 minutes |

The restore read from twelve file servers, and replayed 54 million archived events. The nodes were killed at 10,000 transfers a second. Of 1,257 answers that we recorded up to then, only those of the last 60 ms were lost or changed.

## Who is stopped

33 + 5 machines held `meridian` at scale 0.25 from seed 4411, and had taken 17 million live transfers. Three clients then sent 5.1 million more with `bench --evasive`, once, at 60,000 a second.
The rules were the defaults, but without `from_mule` and `reported`. The shares go by alerts, so timeouts do not change them. The data is generated, and real people are busier.

**Of 4.9 million innocent transfers, 0.019 percent were held, and 0.070 percent held or sent to review.** Two were stopped for `pass_through`. Another 21 percent had only weak alerts.
The shares grow as the graph ages. Every ring, chain and payment to or near a mule raised its alert.

| Plant | Planted | Stopped |
| --- | ---: | ---: |
| Rings | 5,100 | 89.7% |
| Of those, through no hub or one | 3,399 | 100.0% |
| Of those, through both of the largest hubs | 1,701 | 69.1% |
| Chains whose last leg was saved last | 4,447 | 95.7% |
| Payments to mules, and near mules | 2,550 each | 100% |

| Evasive ring, 510 of each | Stopped |
| --- | ---: |
| Over weeks, or padded with small decoys | 100% |
| Among active people | 98% |
| Of everyday sums | 94% |
| Padded at every account, or resting in a hub | 84% |
| Padded with large decoys | 81% |
| Among the busiest people | 79% |
| Of everyday sums among active people | 70% |
| Crowded at two accounts | 2% |

| Story, about 360 of each | Alerted | Stopped |
| --- | ---: | ---: |
| Ten small sums, and one abroad | 99% | 96% |
| Scattered and gathered: kept; returned | 96%; 92% | 91%; 84% |
| A funnel through a new account; an ordinary one | 95%; 96% | 90%; 86% |
| A ring whose last leg comes in halves | 93% | 87% |
| Abroad in three parts | 90% | 87% |
| One sum fanned out | 94% | 0% |
| A funnel that waits eight days | 0% | 0% |
| *Innocent:* a house deposit through a parent | 100% | 68% |
| *Innocent:* a collection for a holiday; for a gift | 14%; 0% | 13%; 0% |
| *Innocent:* a shop's weekly sweep | 4% | 2% |
| *Innocent:* a salary spent on rent and bills | 36% | 0% |

**Someone who knows the rules can pass them,** with eleven payments of full size from each of two accounts of a slow ring, or by letting split money rest.

Five nodes on 14 busy cores ran the first four reasons under each policy, at scale 0.05 and 6,000 a second, with `bench --banks --seconds 40 --costs`.

| What the policy costs, in each of three turns | `strict` | `graded` |
| --- | --- | --- |
| Busy cores of the nodes | 4.35, 4.02, 3.70 | 4.10, 4.24, 4.31 |
| Of those, for checks | 1.40, 1.37, 1.27 | 1.59, 1.61, 1.61 |
| Questions to shards, for each transfer | 4.55, 4.54, 4.57 | 5.68, 5.69, 5.68 |
| p99 in ms | 56, 44, 45 | 64, 49, 45 |
| Timeouts among 240,000 | 117, 0, 2 | 58, 1, 0 |

A transfer with no finding waits for no further round. [The journal](strong-searches.md#what-it-costs) has the rounds and probes.

## One machine

Five nodes and the client shared a virtual machine with 32 AMD EPYC cores and 125 GiB, without TLS. **They sustained 50,000 a second** at scale 0.05, in one run.

```sh
export RINGWATCH_JAVA_OPTS='-XX:+UseTransparentHugePages -XX:MaxGCPauseMillis=20 -XX:CICompilerCount=4'
data='--dir hub --seed 81647 --scale 0.05'
ringwatch up --dir hub && ringwatch generate $data
ringwatch bench $data --banks --rate 50000 --warm-up 45 --approvals 10 --costs
```

| p50 ms | p99 ms | Timeouts | Refused | Slowest alert | The nodes' cores | Loading |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 35 | 68 | 0.077% | 0 | 1.5 s | 16.0 | 141 s |

It checked 119,448 plants, the evidence of 3,500 alerts and 10 approvals, and none was wrong. The pass was narrow: 22,532 of its 23,073 timeouts came in one minute, for a reason that we do not know.
On a busier host, 55,000 missed.

Each pair of builds below took three turns on new clusters, with their own clients and default rules. `842b30a7` is the last release, and `396b2e0` the first version that worked. A run measured 10 to 15 s. [The journal](five-nodes-on-32-cores.md#the-final-code) has the commands and every run.

| Rate a second; scale | Build | p50 ms | p99 ms | Timeouts, % | The nodes' cores |
| --- | --- | --- | --- | --- | --- |
| 45,000; 0.003 | 0.2.0 | 33, 33, 32 | 59, 57, 57 | 0.000 | 13.7, 13.1, 13.2 |
| | `842b30a7` | 26, 25, 25 | 64, 52, 52 | 0.000 | 15.1, 13.7, 13.2 |
| 60,000; 0.003 | 0.2.0 | 38, 40, 42 | 74, 88, 82 | 0.000, 0.015, 0.001 | 17.3, 18.1, 19.1 |
| | `842b30a7` | **3,918**, 29, 29 | **14,590**, 63, 64 | **2.4**, 0.000, 0.000 | **15.9**, 18.9, 18.8 |
| 30,000 as NDJSON of 100, with the admin's token; 0.003 | 0.2.0 | 38, 38, 39 | 59, 60, 61 | 0.000 | 9.0, 8.9, 8.7 |
| | `842b30a7` | 50, 48, 47 | 104, 69, 68 | 0.000 | 10.1, 9.8, 8.8 |
| 20,000, with the admin's token; 0.001 | 0.2.0 | 19, 19, 19 | 39, 39, 39 | 0.000 | 8.1, 8.4, 8.4 |
| | `396b2e0` | **3,500**, 31, **1,096** | **10,641**, 56, **13,132** | **0.31**, 0.000, **2.2** | **17.8**, 19.7, **19.3** |

The runs in bold missed, and their turns had the busiest hosts. No checked answer was wrong. **At these rates a single request takes 7 to 12 ms longer than on `842b30a7`, on about as many cores.** That build did not grade its findings.

## The ways in

`bench/ways_in.py DIR 4177 0.05` sends 10,000 of the workload's transfers by each way, at 2,000 a second, in three turns. Five nodes and the client shared 18 cores of a busy
32-core virtual machine, without TLS. All but our own client send each request alone over HTTP/1.1, and a pacs.008 gets a pacs.002. Cells span the turns, in which the nodes were still warming up.
At this rate most of the nodes' time is their fixed cost. Three of 360,000 transfers timed out, and none was refused.

| Request | p50 ms | p99 ms | The nodes' ms for each transfer | Of that, µs in the HTTP threads |
| --- | --- | --- | --- | --- |
| One JSON, from our client | 18 to 20 | 37 to 43 | 2.1 to 2.8 | 196 to 242 |
| One JSON | 18 to 22 | 37 to 40 | 2.1 to 3.0 | 205 to 350 |
| One JSON, on a new connection | 22 to 26 | 42 to 48 | 2.8 to 3.5 | 498 to 749 |
| NDJSON of 1 | 18 to 21 | 37 to 41 | 2.2 to 2.6 | 205 to 251 |
| pacs.008 of 1 | 19 to 23 | 38 to 54 | 2.5 to 3.4 | 355 to 575 |
| The same with a UETR | 22 to 27 | 41 to 47 | 2.4 to 3.8 | 326 to 524 |
| NDJSON of 100 | 38 to 39 | 58 to 60 | 1.1 to 1.4 | 8 to 10 |
| pacs.008 of 100 | 38 to 41 | 53 to 103 | 1.1 to 1.6 | 26 to 45 |
| The same with UETRs | 42 to 44 | 63 to 88 | 1.2 to 1.6 | 30 to 38 |
| NDJSON of 10,000 | 1,758 to 1,897 | | 0.9 to 1.1 | 4 |
| pacs.008 of 10,000 | 1,820 to 2,012 | | 1.0 to 1.2 | 11 to 17 |
| The same with UETRs | 1,979 to 2,228 | | 1.1 to 1.3 | 19 to 24 |

A body beyond a limit got its 413 within 5 ms for JSON over 1 MiB, 90 ms for 32 MiB, and 24 ms (NDJSON) or 135 ms (pacs.008) for 10,001 rows. That includes sending it.

## Files, feeds and the console

`bench/commands 4177 0.0001 10000` ran once, with five nodes, PostgreSQL, Kafka and the command on six crowded cores. A command that does next to nothing takes 2.6 s there.

| What | Time |
| --- | --- |
| `import` of 150,000 transfers; again | 9.1 s; 11.6 s |
| `submit` of 100; of 10,000; those again | 4.8 s; 12.2 s; 5.1 s |
| `backtest` of 2,000 | 5.1 s |
| `export --once` of 10,000 decisions to PostgreSQL; to Kafka | 4.2 s; 5.8 s |
| A page of one item, of four feeds | 16 to 32 ms |
| 10,000 decisions; with their transfers | 80 ms; 147 ms |
| The console's calls; those about a hub | 4 to 36 ms; 53 to 97 ms |

## The HTTP layer

These figures leave the cluster out: a stand-in approves each transfer within a millisecond. The server's one event loop and the client shared six cores
of a very busy 32-core AMD EPYC virtual machine, over loopback without TLS. Each cell spans two runs of 8 s with 256 requests in flight.
`bench/ways_in.py DIR SEED SCALE` times the same formats on a running cluster, where a transaction with a UETR waits for one more look-up.

| Request | Transfers a second | Server CPU for each |
| --- | --- | --- |
| One JSON object, HTTP/1.1 | 25,000 to 27,000 | 29 to 33 µs |
| One JSON object, HTTP/2, 8 connections | 47,000 to 48,000 | 18 to 20 µs |
| One pacs.008 of 1.3 kB, HTTP/1.1 | 16,000 to 19,000 | 45 to 52 µs |
| The same, answered with a pacs.002 | 15,000 to 17,000 | 50 to 53 µs |
| NDJSON of 100, HTTP/1.1 | 327,000 to 379,000 | 2.6 to 3.1 µs |

To repeat it, install `wrk` and `h2load`, and point `JAVA_HOME` at JDK 25:

```sh
mvn -q test-compile dependency:build-classpath -Dmdep.outputFile=target/test.classpath
taskset -c 0,1 "$JAVA_HOME/bin/java" -Xmx1g --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    -cp "target/classes:target/test-classes:$(cat target/test.classpath)" ringwatch.serve.api.ApiBench taskset -c 2,3
```

## The console

A hub next to a mule got 100,000 payments, and as many weak alerts. Its five nodes and Chromium shared six cores of a machine at a load of about 35,
with no traffic. The calls ran in turns 21 times, and the pages 11 times:

| Median and worst, ms | The hub | An account with one transfer |
| --- | --- | --- |
| `/v1/neighbours` | 66, 91 | 14, 17 |
| `/v1/accounts/{id}/alerts` | 170, 207 | 104, 116 |
| Its page, until the alerts show | 597, 700 | 187, 231 |
| The page of one of its transfers | 145, 175 | |

## Calls after the decision

`bench/follow_ups.py DIR 4177 SCALE` makes each call 15 times, and sends 1,000 outcomes 3 times. It ran once at each scale beside `bench --rate 500`, on five nodes that had just loaded `generate --seed 4177`.
All shared some cores and the disk of a 32-core virtual machine that other work kept at a load of 80 to 130. Traces have five hops, and for those through a hub its exemption was removed.

| Median and worst, ms | Scale 0.001, 6 cores | Scale 0.05, 18 cores |
| --- | --- | --- |
| `GET /v1/transfers/{id}` | 23, 35 | 11, 21 |
| A page of changes | 26, 54 | 13, 27 |
| A page of resolutions | 21, 38 | 12, 20 |
| A page of outcomes | 30, 60 | 16, 42 |
| A page of approvals | 17, 22 | 7, 13 |
| A page of account alerts, with about a hundred alerts to pass over | 45, 63 | 27, 61 |
| Earlier rules | 31, 42 | 15, 22 |
| A request for a second approval | 36, 50 | 15, 40 |
| Its approval | 66, 81 | 24, 45 |
| One outcome | 50, 70 | 21, 29 |
| 1,000 outcomes as NDJSON | 183, 209 | 109, 155 |
| A report | 51, 79 | 20, 33 |
| A trace of any payment over 90 days: up to 18 legs | 41, 83 | 24, 42 |
| Of a large payment through a hub: up to 927 and 272 legs | 104, 377 | 59, 112 |
| Of 20 million through a hub, over 7 days: 4,100 and 10,000 legs | 339, 409 | 678, 1,576 |
| The same over 90 days: 10,000 legs | 1,032, 1,219 | 496, 573 |

At scale 0.001, 0.01 percent of the live transfers timed out. At scale 0.05 it was 4 percent, nine tenths of them [before the wide traces, when the shared disk was slow](following-the-money.md#the-stall).
On six cores so starved that decisions were late before any trace, those of 10,000 legs took 2.0 s, and 3.9 at worst.

## Late releases

`bench/late_releases.py` holds the writers of a running cluster, and times the releases. These figures are from five nodes on 12 cores.

| Case | Released after |
| --- | --- |
| One timeout on an idle cluster, from its checks' end to the waiting caller's answer | A median of 14 ms and at most 33. Just after the start, 20 and 28 |
| A stall of 2 s at 30,000 a second | Not measured. The aim is 5 s from the stall's end |

## The Kafka bridge

On one machine, with one broker and everything on 12 cores, in one run each:

| Way | Transfers a second | Median | p99 |
| --- | ---: | ---: | ---: |
| Single HTTP requests to five nodes | 3,000 | 15 ms | 33 ms |
| From topic to topic, with the same nodes | 3,000 | 86 ms | 147 ms |
| From topic to topic, with a stand-in for the nodes | 30,000 | 87 ms | 285 ms |

The bridge took about one core. 150 ms from topic to topic is not promised, and 30,000 a second has not been run with real nodes.

`BridgeBenchmark` starts a broker and a bridge, and sends harmless transfers of 40 banks from topic to topic, and then over HTTP. Leave out `DIR` to have a stand-in approve everything after 20 ms. It took no time in the run above.

```sh
mvn -q test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java -cp $PWD/target/classes:$PWD/target/test-classes:$(cat target/classpath) ringwatch.tools.export.BridgeBenchmark EMPTY_FOLDER 3000 20 DIR
```

## Other rules, in a backtest

```sh
./ringwatch up --dir /tmp/rw
./ringwatch generate --dir /tmp/rw --seed 7 --scale 0.001
./ringwatch generate data --seed 7 --scale 0.001 --live 20000 --only live,planted
./ringwatch submit --dir /tmp/rw data/live.csv > decisions
first=$(grep -om1 '"position":[0-9]*' decisions | cut -d: -f2)
awk -F, 'NR == 1 {print "id"} NR > 1 && $5 {print $4}' data/planted.csv > fraud.csv
./ringwatch backtest --dir /tmp/rw --from $first --all --fraud fraud.csv --busy-limit 10 --recent-window P30D
```

Other rules gave this on those 19,980 transfers, of which 0.3% are planted:

| Tried | Hold | Review | Of 60 plants, stopped | Only a weak alert |
| --- | --- | --- | --- | --- |
| `--busy-limit 2` | 0.15% | 0.18% | 58 | 2 |
| `--busy-limit 20` | 0.19% | 0.24% | 60 | 0 |
| `--strong-min-amount 500` | 0.12% | 0.14% | 47 | 13 |
| `--mule-money none` | 0.16% | 0.17% | 55 | 5 |
| `--ring-skips-exempt` | 0.09% | 0.20% | 46 | 0 |
| `--policy strict` | 12.75% | 1.55% | 60 | 0 |
| `--policy strict --ring-window P1D` | 0.28% | 1.91% | 60 | 0 |

## The timed fault suites

Each suite ran once, on 8 cores of a virtual machine whose other 24 were busy. **Every check of safety held, and the cluster recovered from every fault.** That includes `upkeep`. With `--timed`, these missed:

| Suite | Checks of time that failed, of 14 | Ordinary load: p99; timeouts |
| --- | ---: | --- |
| Nine faults of `long`: imports, hard searches, floods, and a frozen or cut-off leader | 3, and the guard that asks for a stall | 177 ms; 0.04% |
| All of `long` on five nodes, with an earlier build | 7 | 142 ms; 0.28% |
| `rebuild` | 5 | 198 ms; 0.76% |
| `sites` | 4 | 486 ms; 0.94% |

Among those nine, the floods had a p99 of 174 ms, and 0.25 percent timeouts. The journal says [which checks fail, and why](bugs/overload/the-timed-suites-fail.md). The [last timed runs on separate machines](promise-check.md#eight-machines) were of an earlier release, and missed several too.

## Sizing

All of this is worked out, and not measured.

### Memory

Edges that do not fit go cold, and checks read them from disk. For `meridian`:

| Memory for edges, for each copy of a transfer | The node |
| --- | --- |
| 50 bytes or more | reads no edge from disk |
| From there down to about 12 | reads more and more of them, and is slower |
| Less | refuses transfers |

The memory for edges is what the node's limit leaves. With the launcher's heap and full-size filters, that is about:

| Limit, GiB | 16 | 32 | 64 |
| --- | ---: | ---: | ---: |
| Memory for edges, GiB | 7.8 | 16 | 42 |
| Full-size shards that fit whole, of 240 | 23 | 49 | 128 |

On 33 nodes of 16 GiB each has 22 shards, and 24 after a loss in its zone. With 24 it has no cached lists, and its first edges go cold. A node needs at least 800 MiB.

For other data, the least is 6.2 bytes for each copy of a transfer, and 28 for each account in each run that has it. RocksDB's filters take 2 to 3 bytes more, whatever the edges do.
A cold node needs a local SSD: plan on three to five random reads for each transfer, shared among the graph nodes.

#### A year of Meridian

That is 6 billion transfers among 200 million accounts. On 33 graph nodes of 16 GiB, each has 545 million copies.

| On each node | GB | |
| --- | ---: | --- |
| Files of edges | 26 | A start reads them all: about a minute at 500 MB a second |
| Summaries, zones and checksums | 2.7 | |
| Directories and filters | 1.0 | If an account is in 2.4 runs |
| The newer runs and the cache | 2.4 | With the two rows above, 11 bytes a copy. The node would refuse below 8.5 |
| Cached lists | 1.4 | The nine hubs, if they are four times as long too. The lists may take up to 1.9 |
| RocksDB's filters | 1.4 | |
| Disk | 62 to 114 | As history, or as live transfers. So a disk of 160 GB |

So the edges fit in those machines, and the heap does not. The mule filter would need about 2 GB to keep all the mules' transfers. A heap of 4 GiB has less for it, so it goes on with marks.
Take machines of 32 GiB. Lists are also four times as long, so searches cost more than any figure here shows. A `ring_window` bounds that.

#### What less memory costs

At 16 bytes, full size kept a little over half of the rate that it had on the same hosts. In [the store alone](fewer-cold-reads.md#as-the-data-grows), the memory for a copy and the cost of a read stay the same from scale 0.02 to 0.2.

### Ten times the data

That is 15 billion transfers and 2 billion accounts, at the same rate.

| What | Becomes | So |
| --- | --- | --- |
| Edges in memory | 2.3 TB with copies, or 0.8 TB if they are cold | 72 nodes of 64 GiB, or 27 |
| A shard, of 240 | 3 GB of edges and 4.7 GB of facts | A merge of one shard needs that much spare, and a rebuild moves in steps of that size |
| An import | Ten times the work | History is spread over the nodes, so more of them help. Reference data passes through the log, which takes about half an hour for that much |
| The mule filter | Ten times as large, on every node, and some 20 million questions to build | **The first limit.** It needs over 5 GB of each heap. After a restore, when no peer has one to copy, building it takes a quarter of an hour or more. It would have to be split by shard |
| The slowest searches | Longer, since hubs have more neighbours in common | More timeouts under the default rules. A `ring_window` bounds them |

### More rate on the same data

Beyond about 33 graph nodes, add *mirrors* unless you need the room. More ordinary nodes split the shards further, so a search waits for more of them and each sends more packets.

```sh
ringwatch nodes add --dir hub --mirror --hosts m1@north,m2@south,m3@east
ringwatch init --dir hub --log-only --mirrors 33 --hosts ...    # the last 33 hosts
```

- A mirror holds the shards of the graph node in its site that has the fewest mirrors, and needs as much memory and disk. Add one for every graph node, up to seven.
- It takes transfers like any graph node, so give the banks its address.
- It adds no safety that the cluster relies on. If all three copies of a shard are down, nothing is decided, whatever mirrors are up.
- The log is not kept for a mirror that is down. One that is away for longer than a checkpoint's 30 s fetches its shards anew.

This is a model of four-core machines on busy hosts, with the real routing and stand-ins for the checks. Only its ratios count. Timeouts are for seeds 11 and 12.

| Graph nodes | Rate | Timeouts | Packets of questions a second, for each node |
| --- | ---: | --- | ---: |
| 33 | 60,000 | 0.11%; 0.26% | 2,800 |
| 66 | 90,000 | 1.70%; 0.64% | 4,000 |
| 33 and 33 mirrors | 90,000 | 0.17%; 0.08% | 3,000 |
| 33 and 33 mirrors | 110,000 | 0.37%; 0.21% | 3,200 |

With `$run` as for the searches: `$run -Dmirrors=33 ringwatch.node.machine.BalanceBenchmark 66 90000 6 11`.

### 300 nodes

A cluster takes at most 240. These would limit 300, most of them mirrors, in the order in which they would be met:

| What | Grows | So |
| --- | --- | --- |
| Feeding the log | 77 bytes a transfer, compressed, to each node that is no mirror, from four followers | **The first limit.** At 200 MB a second each, they feed 33 such nodes up to 310,000 transfers a second, and half that while two are starved. More nodes would have to pass the log on |
| Messages to the leader | About 210 packets a second from each node | 33 take about a core of its four, so it is full at 100 to 130 nodes. Originals would have to gather their mirrors' offers |
| Following the log | With the rate, on every node | Every ledger and mule filter sees every transfer, and every copy writes its share. With the feed's bytes that fills a four-core machine's front loop near 400,000 a second, at any size |
| News of legs, and presence | With the square | About 700 packets a second from each node, a quarter of what its questions take |
| Shards | Fixed at 240 | Without mirrors a node has two or three, so loads differ by half, and two questions seldom share a packet |

### A node's memory

| Share | Is | GiB, of 16 at full size |
| --- | --- | ---: |
| `heap` | Its largest size: a quarter of the limit, from 384 MiB to 8 GiB | 3.9 |
| `facts` | RocksDB's unflushed facts and cached blocks: a quarter of the heap's size, outside it | 1.0 |
| `rest` | Measured: the JVM's own needs and buffers, about 0.5 GiB, and RocksDB's filters, which grow with the data | 0.9 |
| `others` | Measured: what the kernel and other programs have taken of the limit | 0.25 |
| `slack` | A thirty-second of the limit, and at least 64 MiB | 0.5 |
| `page_cache` | A twelfth of the limit, and at most half of the edges' share. Merges borrow from it, up to a tenth of the edges' share | 1.3 |
| `edges` | The **memory for edges**: here 7.15 of runs, and 0.4 of cached lists | 7.8 |

### The heap's account

The parts of a node whose large needs for memory come and go share one budget, the heap's *account* (`HeapAccount`). It has nine tenths of the heap, less the caches, 125 MiB for an idle node,
and what the filter of ids, the log's backlog and the recent part add on a heap over 384 MiB.

| MiB, on a heap of | 384 MiB | 1 GiB | 3 GiB | 4 GiB | 8 GiB |
| --- | ---: | ---: | ---: | ---: | ---: |
| The account | 189 | 414 | 1,650 | 2,476 | 5,778 |
| Of that, for the account table and two mule filters | 93 | 286 | 1,266 | 1,964 | 4,754 |
| The entries at which one of those three is full | 16 | 63 | 281 | 436 | 1,024 |

| Holder | Takes | When the account runs short |
| --- | --- | --- |
| Edges of hubs | Whatever is free. An edge takes about 40 bytes, or up to 160 if it leads to a mule's neighbour | They go first, and checks scan the hub |
| A backtest | What its own filters, hubs and hard searches hold | It is dropped if less than an eighth of the account is free. The node then answers its steps with 503 for 11 s |
| Hard searches | A fixed amount for each lease, up to a quarter of the heap | Each of the four levels keeps one lease. Further searches wait unless they would leave an eighth of the account free |
| Open requests and unsent replies | Up to a quarter of the heap, from 128 to 512 MiB | A token's name may hold no more than remains free. The rest get 429, or 503 for a read |
| The account table and the mule filters | What they hold | They never give way to the others |
| The index of the sequences | Its size at the last checkpoint | It never gives way |

For example, a node of 1 GiB with 100 MiB in its table and filter has 314 MiB free, and keeps a hub of 80 MiB there. Once searches and requests hold over 234 MiB, it forgets the hub.

## Benchmarks of the parts

### The stores

These benchmarks measure each store alone, on synthetic data. In one run of each, the facts took 62 bytes for one copy of an imported transfer with its id (`FactBenchmark`).
A live transfer with its row and alerts took 144 bytes before RocksDB's compactions (`LiveFactBenchmark`). Its edges come on top.

The journal has the processor time of [the stores](older-figures.md#the-stores) and of [an import](loading-in-ten-minutes.md).

```sh
mvn -q test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
run="java -Xmx3g -XX:+UseG1GC -XX:+ExplicitGCInvokesConcurrent -XX:ActiveProcessorCount=4
  --enable-native-access=ALL-UNNAMED -cp target/classes:target/test-classes:$(cat target/classpath)"
$run ringwatch.store.edges.EdgeBenchmark /tmp/edges 24 7
$run ringwatch.store.disk.FactBenchmark /tmp/facts 20
$run ringwatch.store.disk.LiveFactBenchmark /tmp/live 22 6 100000 34
$run -Xmx4g ringwatch.node.machine.ImportBenchmark /tmp/import ACCOUNTS 60 IDENTIFIERS 45 HISTORY 600
```

### The searches

`SearchBenchmark` counts each check's questions, probes, rounds and bytes. It runs in one thread, as one node sees `meridian` at 60,000 a second: it follows every live transfer and judges one in eight.
Its times come from a model of a network, and serve only to compare designs. `RegionsBenchmark` times hard searches between two copies of `meridian`.
The journal has [earlier results](older-figures.md#searches), and shows that a larger graph [costs more](ring-search.md#under-20-ms).

For processor time, give the graph a node's layout: `-Dgroups=12 -Daged=5400000 -Dcopies=true`. The second adds so many live transfers to the folder, and the third takes as much memory again.

```sh
mvn -q test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
run="java -Xmx24g -XX:+UseParallelGC -XX:+UseCompactObjectHeaders --enable-native-access=ALL-UNNAMED
  -XX:+UnlockDiagnosticVMOptions -XX:-ReduceAllocationMerges -cp target/classes:target/test-classes:$(cat target/classpath)"
$run -Dstores=6 ringwatch.pipeline.check.trail.SearchBenchmark /dev/shm/graphs 7311 0.1 60000 400000  # leaves about 8 GB there
$run -DgiveUpSeconds=10 ringwatch.pipeline.check.trail.RegionsBenchmark /dev/shm/regions 1 0.05 300
```

### The mule check

The table and the filter take about 5.6 MB of each node's heap for `meridian` at scale 0.01, and so about 560 MB at full size.

`MuleBenchmark` prints that size, and each check's questions, reads and rounds. It runs in one thread with no network, on `meridian` plus a hub with 2 million payers and an identifier with 100,000 holders.

    mvn -Dquick test-compile dependency:build-classpath -Dmdep.outputFile=target/cp
    java -Xmx6g -Dstrict=true -XX:+UseParallelGC -cp target/classes:target/test-classes:$(cat target/cp) \
        ringwatch.pipeline.check.mule.MuleBenchmark EMPTY_FOLDER 31 0.01

`bench/flag_hubs.py` adds that hub and that identifier to a loaded cluster, and runs `bench` on it. Meanwhile it sets and removes the flag of a
holder twice, and then that of the hub. It also pays in and around both groups, and checks each of those decisions.

    bench/flag_hubs.py --dir hub --seed 9421 --scale 0.005 --rate 15000 --warm-up 12 --phase 5

[The journal](mules-in-memory.md) has the results that led to this design.

### A hard limit of memory

```sh
CGROUP=/sys/fs/cgroup/memory/mine bench/memory-limit hub
```

This fills six nodes in one control group until they refuse, with a rebuild and a greedy neighbour on the way. It fails if the kernel kills a process or an answer is wrong.
`MemoryLimitIT` needs no control group: it tells each node its limit, and checks the kernel's peak figure.

### An hour under faults

```sh
bench/soak results                                                          # five nodes on this machine
bench/soak results --dir hub --nodes I --rate 3000 --start-at EPOCH_SECOND  # on each of five machines
```

This runs `bench` under a short retention while nodes are stopped, frozen, killed and emptied, with backups and audits between.
It records each second's latency, disk and memory. [The journal](an-hour-under-faults.md) has one such run.

## Release 0.4.0 at full size

The manual's tables for that release are in [the fourth](where-the-time-goes.md#the-fourth-question) and [the fifth run](where-the-time-goes.md#the-fifth-question).
