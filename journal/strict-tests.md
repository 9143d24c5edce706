# Tests that can see a timeout

## The problem

Tests on real nodes ran against the real 150 ms on busy machines, so any transfer could time out and any request be refused. We had
[answered that](bugs/api/a-pause-failed-the-tests-of-the-api.md) by sending again, staging up to 20 times and accepting `timeout` in any row.
On a build that timed out every transfer, 176 of 177 tests of the API and the console then passed. Nothing in CI failed for lateness.

A mark of a known bug took any `AssertionError`, which the simulator's safety checkers threw too. Six stories looped until some seed failed, and so would not have noticed all seeds failing.

## One deadline

| Option | Why or why not |
| --- | --- |
| Stretch only the check's 130 ms | Not enough, by reading. The leader's backstop times a transfer out after 0.5 s, a takeover or a partial verdict after 1 s, and a dozen other limits refuse after 0.15 to 10 s |
| Multiply every limit | A factor of 67 would make a cut-off node ready for 100 s |
| A flag of each node's JVM | It needs no stored setting. But a revocation waits as long as a silent node may trust its tokens, so nodes must agree |
| **Add the same time to every limit, from a setting of the cluster** | Chosen. The limits keep their order, and the default adds zero and writes nothing to `cluster.json` |

The log's election timers and admission's latency targets are not stretched. They cost time, and never an answer.

**An unplanned gain.** Cold code keeps a deadline of 10 s, so such nodes skip their rehearsal. Five nodes on six busy cores, once each:

| | `up` | Processor time of each node by then |
| --- | ---: | ---: |
| With the rehearsal | 16.3 s | 15 s |
| Without | 4.9 s | 4.7 s |
| Also with the serial collector and no verification of classes | 5.1 s | 4.8 s |

So we did not share more clusters between classes, which would have tied their stories together. The cost is that only the promise check and the few classes on the real deadline rehearse.

## One check

A strict HTTP caller sees only its own requests, and the Java client and the commands send again by design. So the fixture reads each node's counters of timeouts and refusals when it closes, and before each fault.
It found at once that `HardCasesIT` started its own processes on the real deadline, where 31 transfers timed out unnoticed. In the 40 or so classes that we ran at a load of 25 to 90 on 32 cores, it found no refusal without a cause.

It is blind from a `kill` or `freeze` until all nodes are ready again, and to a node that ends by itself.

## Marks

A mark names the assertion that fails, and a safety checker throws a type that no mark accepts. That would not have been enough: most marked stories end at their assertion, before the last checks.
So the simulator now heals the cluster and makes those after the expected failure. The two checkers of calm are left out of that, since one story's flood is still being resent then.

The stories that looped now run thirty seeds each. Any change of timing draws new ones in effect, so each bound is about what the measured rate would pass once in a few hundred times.

| Story | Missed, of 30 | Bound |
| --- | ---: | ---: |
| Busy hosts while shedding | 3 | 8 |
| A stall of the checks | 1 | 5 |
| A stall of the front loop | 3 | 8 |
| All banks turn to one node | 1 | 5 |
| Hosts turn slow after a burst | 7 | 13 |
| A fifth above the capacity | 1 | 5 |
| Ten times the capacity on a slow network | 1 | 5 |

They carry no mark, because a rate of 1 in 30 shows no failure in a third of all draws. So a cure will not announce itself, and a rate that merely doubles will mostly pass.

## Time

`promises/run calm` holds 30 s of light load to all promises of time. The data lies in memory, since cores can be set aside but the disk cannot.

**A wrong first try** warmed up with one set of clients and judged a second. Its p99 was 167 ms, and the 15 slowest calls all began in the first 0.31 s, while the new clients connected.
With one set of clients and its first 15 s excused, the p99 was 39 ms with no timeout, on six cores of a machine at a load of about 25.

## Three faults, planted and thrown away

On real nodes we ran `ApiIT`, `CaseworkIT`, `ChangesIT`, `HardCasesIT`, `MetricsIT` and `SamplesIT`. `ChangesIT`, with 17 tests, sends no transfer and stayed green. A failed close counts as one test.

| Fault | Red before | Red now |
| --- | --- | --- |
| Every check times out | 1 of 177, in another set of classes | 29 of 54, in all five other classes |
| Each node refuses each request of transfers once | Not run | 26 of 53, in four classes. `SamplesIT` was still resending when we stopped it |
| No writer stores the transfer at position 2 | 0 of 13 marked stories of time | 11 of 13. The other two have an account at that position. Also 57 of 81 in `SeedsTest` |

`HardCasesIT` shows what the counters add. Its client sent the refused requests again, and six of its seven tests passed. The close failed.

## Lanes

[One lane](tests-side-by-side.md) ran the unit tests, the promise check and the timed classes in turn, and set the time. Now there are three, each on its own cores.
Stored clusters cannot have free ports, since their logs name their addresses. So each test process gets a network namespace instead, and they need no lane.

**A mistake.** Maven sets `JAVA_HOME` to the folder of the `java` that it is given. Our wrapper therefore ran itself until its `PATH` was too long.

**The first whole runs.** One took 27 minutes on a machine that other work kept at a load of 110 to 190, and its calm run missed the p99 there. It showed one refusal without a cause, which the old tests would have hidden:
`audit` sent three steps of a backtest to one node at once. The next, on a nearly idle machine, passed all 4,553 tests in 17 minutes. Its lane of time ended after 9 minutes and its cores stood idle, while the lane of functions was at 96 percent and half done. So the unit tests and the exports now follow the timed ones.
The stored clusters took 18 minutes as one class, and are three. We have not made five green runs in a row.

## A second reading

We read the changed fault tests against their forms in 0.3.0, and asked what could now slip through. Most were as strict or stricter. These were not:

| Test | What slipped through | Now |
| --- | --- | --- |
| `RefusedIsNotSaved` | A wrong origin or digest of numberings, in any format | Excused only in a cluster that began before format 6 |
| `AnySiteMayBeLost` | While a site was declared lost, five seats or every copy of a shard in one site | Only a third seat is excused |
| `MissRatesTest` | Any failed assertion counted as the known miss, even a cluster that never healed | Each story names its misses |
| The answers of two releases | An empty list or object that the newer one left out | Their types must agree. Added fields still pass |
| `UnseenLineEndsTest` | Its sound UTF-16 files had been given a last line end, which hid that three of six are now refused without one | Both forms are asserted |
| `TwoNamesIT`, `FollowUpsIT`, `MuchCitedHoldsIT` | They sent a transfer until it got 200 | They send once |

**Naming the misses found one that we did not know.** Of the three seeds on which busy hosts miss, only one decides less while shedding. The others still refuse 22 and 25 transfers
over 8 s after the stall has ended. That is not mended: the story names both misses, under its old bound.

We planted no faults to try the tighter checks. `ConnectionsTest` and `LocalCluster.status` still wait 8 and 15 s of real time.

## A search for failures by chance

We read the classes on real nodes for anything that a pause of a second could break. We also ran six of them while a random node or command was stopped for 0.75 to 1.5 s, every 1 to 4 s. All 37 tests passed that, so each of these was found by reading.

| Cause | Shown by | Cure |
| --- | --- | --- |
| `backtest` sent its steps round in turn, and a node refuses a third | Five fake nodes, one four times slower, and 150 steps: 16 and 1 refusals in two runs, and then none in two | A step goes to the least busy node, as a chunk does |
| A stall of 10.5 s was counted from the sending of its request. The log was once back 0.13 s after it | A request that came 4 s late was approved, and now times out. At 1.2 and 2.5 s it timed out even before, on starved cores | It counts from the arrival, which a gauge shows |
| A node may say that it is ready just before it notices a stall | Not shown in seven tries | A stall ends when each node has answered a read |
| `kill -STOP` returns before the process stands still | Not tried | The fixture waits for that |
| The time to gather a page did not grow with the deadline | Not tried | It does |
| A release of a timeout is a change, and `AllSitesLostIT` counted them all | Not tried | It counts the others, and compares all |

`LastReleaseIT` must use the real deadline, and allows no refusal. Beside other clusters on eight cores it met four, so it needs cores of its own.
The two limits of a backtest's step, 4 and 5 s, still do not grow with the deadline.
