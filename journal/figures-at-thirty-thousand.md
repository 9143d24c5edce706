# The figures of the builds that carried 30,000 a second

All are of the `strict` policy and the admission of [rationing](rationing.md). [The manual](../docs/performance.md) has today's.

## Full size, strict

`meridian` at scale 1 from seed 8404 ran on 32 graph nodes and 5 for the log, with TLS, and a client on another machine. Each node was a virtual machine with 4 AMD EPYC
cores and 16 GiB, whose traffic passes through tunnels on its own cores. The median machine lost 0.04 of a core to steal, and the worst 0.4. The code was that
of `c6a77bb`, whose last change was chosen on this same data. Each run was made once.

```sh
ringwatch init --dir hub --log-only --hosts H1,…,H37                # then `ringwatch node` on each host
ringwatch generate --dir hub --seed 8404 --scale 1 --part 1/8       # and 2/8 to 8/8 beside it, on two machines
export RINGWATCH_JAVA_OPTS='-Xms12g -Xmx12g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages -XX:MaxGCPauseMillis=20'
ringwatch bench --dir hub --seed 8404 --scale 1 --rate 30000 --banks --costs --approvals 40 --csv run.csv
bench/plot seconds <run.csv >run.svg
```

| Ring window | Rate a second | Seconds | p50 ms | p99 ms | Timeouts | Refusals | Result |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| none | 30,000 | 180, from a minute after a start | 56 | 124 | 0.172% | 0 | miss |
| none | 30,000 | the next 600 | 54 | 105 | 0.051% | 0 | **pass** |
| 48 hours | 60,000 | 591 | 64 | 121 | 0.117% | 0 | miss |

In the run that passed, the slowest alert took 1.0 s, and no checked answer was wrong. Its first minute timed out 0.024 percent, its tenth 0.028 and its worst 0.135.
The last row gives the median second's latencies, and leaves out nine seconds in which we lifted the window by mistake. [The journal](holding-thirty-thousand.md) has that, and the runs of earlier commits, none of which passed at 30,000.

![Latency through ten minutes at 30,000 a second](img/thirty-thousand.svg)

The *skeleton* is a program that only sends the same messages and spins for the checks. It ran twice on these machines in the same hour. Its first run counted a fifth as late, for a cause that is not known, and this is its second.

| At 30,000 a second, at the node | p50 ms | p99 ms | Busy cores of the median graph machine |
| --- | ---: | ---: | ---: |
| Saving | 13 | 32 | |
| Announcing | 15 | 33 | |
| Checking, after the notice | 8 | 49 | |
| Recording the verdict | 12 | 31 | |
| The whole | 48 | 99 | 2.16 |
| The skeleton | 38 | 72 | 1.43 |

| Also at full size | Commit | Took |
| --- | --- | --- |
| A graph node killed under load, from its start until it is ready | `c6a77bb` | 23 s |
| The same with an empty disk, under load for over half the time | `5225b3c` | 7.8 minutes |

| A fault at 30,000 a second, on `c6a77bb` | Timeouts | Refusals |
| --- | ---: | --- |
| A follower frozen or starved, or a graph node killed | As in a calm | None |
| The leader killed | 5,500 in one second | None |
| The writers of all three copies held for 2 s | 40,000 | 58,000, until 7 s after they moved. Alerts were up to 6.7 s late |

![Latency through those faults](img/full-size-faults.svg)

## Many machines, less data

Such machines held scale 0.05 from seed 8505, at `28a137e`. The rate rose in steps of 20 s, once, so none of these is sustained. The two smaller clusters ran side by side.

| Graph nodes | Highest rate that passed | p50; p99 ms there | The next step |
| ---: | ---: | --- | --- |
| 8 | 30,000 | 46; 97 | 36,000 timed out 0.23%. So did 0.12% at 16,000 |
| 16 | 25,000 | 59; 134 | 30,000 and 36,000 missed only the p99 at the client. At the nodes it was 88 ms at 36,000, so we suspect the client's machine |
| 32 | 50,000 | 62; 117 | 65,000 timed out 0.28% |

![Latency by rate on 32 nodes](img/rates-on-32-nodes.svg)

At 30,000 a second the 32 kept 1.76 cores of a graph machine busy, with a p50 of 50 ms and a p99 of 139 at the node. A run just before had a p99 of 94 at the client. The skeleton then had 1.45 to 1.50 cores, 39 ms and 75 ms.

## Overload

`Flood`, among the tests' sources, sends the workload from 40 banks that ignore `Retry-After`: each request is tried seven times, from 10 ms on. One more bank stays calm.

```sh
java -cp "target/test-classes:$(ls -dt .build/lib-* | head -1)/*" ringwatch.tools.bench.Flood --dir hub --scale 0.02 --lines 4 10000:40 42000:15 10000:10
```

Each figure is from one run on busy virtual machines, in requests of four.

| | 11 + 5 nodes of 3 cores, scale 0.02 | Five nodes on 6 cores, scale 0.002 |
| --- | --- | --- |
| Most that it decides with under 1% timeouts | 18,000 to 22,000 a second | 5,000 a second |
| Steady load; flood | 10,000; 42,000 | 2,800; 12,000 |
| The flood's first second: timeouts | 16% | 36% |
| After that: decided in time; timeouts | 11,800; 1.6%. In a second flood, 10,700; 1.9% | 2,500; 4.7% |
| Refusals of the calm bank in it | none | none |
| Refusals end after the flood | within 2 s | within 1 s |
| Three nodes with all copies of some shards frozen for 1 s | no refusal | no refusal |
| For 2 s: normal again after the thaw | within 3 s; at 14,000 a second, 3 to 5 s | 2.5 s |

Much of the capacity that is missing [goes into the refusals](rationing.md#what-a-refusal-costs), which are 20 to 30 for each transfer decided.
