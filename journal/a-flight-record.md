# A flight record, and what the bursts are

## The problem

At full size and 60,000 a second, 0.55 percent timed out, and half of those in a twentieth of the seconds. Metrics that are read every two seconds could not say what a node had done in such a second.

## The record

| Option | Verdict |
| --- | --- |
| Java's Flight Recorder in memory, dumped on a burst | Our first plan. But a dump onto a full disk ends the process, with no exception to catch: we tried that on a volume of 128 KB. All nodes dump at once, and a full disk causes bursts. It also knows nothing of loops or steal |
| Read `/metrics` ten times a second | A scrape reads two files for each thread, and gives no stack. Not built |
| **A line of counts that exist already, and the stack of any loop that is held up** | Chosen. [The manual](../docs/monitoring.md#when-transfers-time-out-or-are-refused) has the columns |

It takes 0.007 of a core on a graph node, or 4 µs of a transfer's 1,000. Nodes go by the whole cluster's timeouts, which their ledgers count, since the culprit is often a member that takes no transfers.
The stacks were worth more than all the counts. It does not watch the log's own threads or those of HTTP, and shows a slow sync only as the machine's wait for its disks.

## The first question for many machines

One machine has no steal that differs by node, no tunnels and no feeder with eleven readers. So: on 33 + 5 machines at 60,000 a second, which node is held up in the worst seconds, and by what? And [where does each millisecond of a trip go](a-trip-through-the-log.md)?
A quarter of the data is enough, since the log carries the same bytes. Fewer nodes are not, since the log's pace and the feed's fan-out follow their number.

`0de979d4` held scale 0.25 from seed 4411, on machines of four cores in three sites, with TLS and three clients. A patch traced entries, kept every line of the record, and changed the log's pace every 5 s, in some turns for the worse.
In 240 s at a steal of 0.20, 1.9 percent timed out. The median second had 0.27, and the worst twentieth had three quarters of all.

**We had expected checkpoints, merges and collections. None of them was the cause of any of the twenty worst seconds.**

| Of those twenty | Timeouts | What the record showed |
| ---: | ---: | --- |
| 15 | 205,000 | The lead had moved in the 26 s before, or moved then. In most, the new leader compiled on one to four cores, had next to no steal, and its front loop was held up for 20 to 150 ms |
| 3 | 9,700 | The leader's host took 0.4 to 1.4 cores |
| 2 | 2,600 | Nothing at the leader. Late checks of all kinds |

### Moves of the lead harm

The lead moved eight times in 320 s at that rate. A leader that had lost 0.5 to 0.7 of a core cost 600 to 1,100 timeouts a second, where calm seconds had 200 to 500. The 5 s after a move cost from 140 to 30,000 a second, and 1,400 at the median.

- A member that has never led has compiled none of that work, and its first 8,000 packets a second throw away what it had compiled for its sockets.
- So the new leader looked slow, and four of the eight moves deposed one that had led for 13 to 26 s.
- The worst was alone in its site, and so also fed eleven readers. It led twice, and was the slowest both times.

The rule that moved the lead by steal is gone, and each site now has two seats.

### Four things made a burst larger

| Cause | How we knew | Cure |
| --- | --- | --- |
| Every node unpacked each timed-out row four times, and put it to the rules | `Row.under` was the commonest of our stacks on front loops in a burst. Timeouts so made more | They are counted from their bits. This had come with `actions`, so 0.3.0 does not have it |
| After 20 ms without a commit, each node knocked at the leader by five routes, every 40 ms | One member had passed on 198,000 knocks and answers. By the periods that is 9,000 packets a second at a slow leader, beside its usual 8,000 | A route that has answered is not doubted for 250 ms. A cut just then is found that much later |
| The first probe of a kept hub loaded hundreds of classes, on two copies of a shard at once | Check loops stood in `ClassLoader.defineClass` for up to 311 ms, and 17,800 transfers timed out in that second. The same classes take 50 ms in an idle JVM | A node with TLS loads all that its code can reach before it is ready: 4,400 classes, which take 2.6 s and 34 MB in a JVM that has none yet. Lambdas are still linked at their first use |
| G1 marked the heap every 6 s, with 1.4 of its 4 GB in use | Its forecast still had the import's 230 MB a second after a quarter of an hour, where live traffic promotes 8. So its threshold was zero | None. A fixed threshold [lost](#a-fixed-threshold-for-marking-lost) |

Only the knocks were tried by themselves, in turns under a sound leader, where they showed no difference. That is not the case that they are cured for.

## The second question

With six seats, the first three of those cures and the search's: what is left of the bursts, which gap between entries is best, and what does each cure of the steady tail gain?
And how much of a cold start does [a longer rehearsal](warm-up.md#an-encore) take away? The same machines and data are needed, for the same reasons. Settings change on all nodes every five seconds, so that all meet the same steal.

The build was `ebd2544e` with those cures, on 33 + 6 machines, and the patch kept a working leader in place. These hosts were busy, with a steal of 0.50. In 330 s, 0.50 percent timed out, nothing was refused, and no checked answer was wrong.
The worst twentieth of the seconds now had a third of the timeouts. The worst second had 4,800, where the first run's had 49,700.

| Of the twenty worst seconds | What the record showed |
| ---: | --- |
| 4 | The leader's host took over a core, all within five seconds |
| 12 | Graph machines lost two to three cores, often two at once, and their loops stood for 50 to 180 ms |
| 2 | One graph node compiled on two cores, with its front loop held up. Something had thrown its code away |
| 2 | Nothing stood out |

**Not all settings met the same steal.** It came in waves of about 55 s, which by bad luck was the length of our round of settings. One had a mean of 0.55, and another of 0.36. So we fitted each second's timeouts to its steal, and a later run should draw its order at random.
Both runs gave the same slope: **each further tenth of a core multiplies the timeouts by 1.8.** By that fit a typical second had 0.21 percent here, and would have had 0.035 on the first run's hosts, where it had been 0.31.

| A graph machine's own steal | Share of the time | Its transfers a second | Of those, timed out | The same, during its checkpoint or merges |
| --- | ---: | ---: | ---: | ---: |
| Under 0.5 | 71% | 2,380 | 0.31% | 0.52% |
| 0.5 to 1 | 11% | 1,160 | 1.1% | 2.2% |
| 1 to 1.5 | 6% | 500 | 3.2% | 4.9% |
| 1.5 to 2 | 5% | 130 | 7.6% | 11% |
| More | 7% | 34 | 25% | 26% |

So upkeep makes no burst, but it takes 13 percent of a node's time and nearly doubles its timeouts meanwhile. We have not tried a gentler pace.

**Not kept: a smaller trickle for the most starved.** The last row has 7 percent of all timeouts, and our client gives no node less than a fiftieth of a share at its own wish. With a five-hundredth, a node that had recovered no longer had its share back in the 400 ms that `NodeWeightsTest` allows.
We had no run that could show so small a gain.

### The leader's site is cut off

The same cluster then got 30,000 a second, at a steal of 0.5, with `pass_through` and large rings off by a slip of ours. Nothing was refused, and the slowest alert took 3.6 s. But 59,000 transfers timed out in the first four seconds, and 0.1 to 15 percent in later ones.
The election went to a member whose host was taking two of its four cores, beside two that lost 0.2. The log stood for half a second, and then went in fits for two more. The worst later second came when both copies that were left of some shards were starved.

## The third question

By the fit, a quarter of the size now passes on hosts with a steal of up to 0.35. Does full size sustain 60,000 a second for ten minutes, on a new seed? And does a node's [account of its memory](one-account-of-a-nodes-memory.md), which has never met full size, hold when a machine is lost and rebuilt?
Only 33 + 6 machines of 16 GiB can answer either.

**It missed, with 0.51 percent timeouts and 954,000 refusals. The memory held.** Scale 1 from seed 90417 loaded in 877 s. All nodes were then restarted on `ea0a31f9`, with the tracing patch and G1's own threshold, and were ready in 32 s.
So these nodes had none of an import's leftovers, which the earlier run's had. The load rose for 90 s. No checked answer was wrong, among 149,878 plants, the evidence of 13,545 alerts and 12 approvals. The slowest alert took 3.3 s.

| Minute at 60,000 a second; steal 0.26 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Timeouts, % | **3.9** | 0.15 | 0.07 | 0.05 | 0.11 | **0.81** | 0.06 | 0.05 | 0.07 | 0.08 |
| The mean second's p99, ms | 10,300 | 111 | 104 | 102 | 106 | 224 | 104 | 104 | 105 | 105 |
| Refusals | Nearly all | 0 | 0 | 0 | 78 | 4,200 | 0 | 0 | 0 | 0 |

The median second timed out 0.04 percent, where 0.3.0's had 0.17 at about the same steal. The last nine minutes had 0.16 percent. The lead never moved. Two bursts made the miss.

**The first burst of a cluster's life throws its compiled code away.** The ramp had timed out 0.03 percent. Two seconds before its end, timeouts rose to 70 in a tenth of a second, as some nodes began their checkpoints. Within the next second *every* graph node compiled on two cores, and went from 2.2 busy cores to 3.4.
Admission shed for 42 s. The leader was sound throughout. We think that the paths of timeouts, releases and shedding had hardly been taken, so that the compiler had left them out, and that all nodes take them at once because they apply one log. We have no list of the methods.
[Compiling without traps](sixty-thousand.md#compiling-without-traps-lost) lost before. A rehearsal with stalls, refusals and releases in it has not been tried.

**In minute 6** three or four graph machines lost two to three cores each for some seconds, and then the leader one.

**Releasing timeouts makes a burst dearer.** The `query` loops took 59 µs for each transfer, where they had taken 4 before timeouts were released, and 134 in the next run. That is 6 to 9 ms for each timeout, and most of their stacks were seeks in RocksDB. We did not run with the rule off.

### A machine is lost

A graph machine was destroyed and declared lost. By a slip in our timetable the load came back only 86 s later, and ran for 440 s. The ten other nodes of its site had rebuilt its shards after 5.6 minutes, and then held up to 24 each.

| On those ten | 0.3.0 | Now |
| --- | --- | --- |
| Least memory available | 71 MiB, and one was killed | 1,956 MiB |
| Page cache | 0.14 GiB | 2.0 GiB or more |
| Live transfers by then | 130 million | 65 million |

No node ended, no edge went cold, no checked answer was wrong and no alert was late. The fullest node said that its edges would outgrow its memory in 0.3 hours, so **runs that go cold have still not met full size.**

The rate did not hold: 2.3 percent timed out, and 717,000 requests were refused, nearly all in one minute. The steal was 0.29.

- **Checks wait for a rebuild's writes.** A scan of the facts waits in `WriteBuffer.drain` while a fetched shard's are written, flushed and ingested. Check loops and their sockets stood there for up to 1.3 s, and all eight disk loops at once. One disk loop was in that write for 4.7 s. This is not mended.
- The lead moved four times under load. The worst second, with 56,700 timeouts, followed a move to a member that had not led under load.

## A fixed threshold for marking: lost

`80d3c53d` made G1 begin to mark at 55 percent, and `7ca9e833` took that back. The full-size import ran with it, and each graph node had 0 to 13 full collections, of 0.35 to 0.6 s in the three that we read, and 3.5 on average.
With G1's own threshold a node had had 0.2 in each quarter of that import. At full size the heap's lasting part is also near 50 percent, so there was little to gain. We never measured that gain.

## Next

1. Keep checks from waiting for a rebuild's writes.
2. Take the paths of a burst in the rehearsal, on all nodes, and those of leading on all members.
3. Make a release cheaper, or put it off until a burst is over.
4. Let a starved node's weight fall faster, and try a gentler pace of upkeep.
