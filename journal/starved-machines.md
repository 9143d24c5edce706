# A starved machine must not set the tail

## The problem

[Full size missed 60,000 a second](sixty-thousand.md#what-it-showed) with 2.3 of four cores busy on the mean machine. A few lost 1.5 to 2.2 cores to steal. An urgent question took 57 ms at p99, and urgent packets were three fifths of all.
Every node's metrics from a run at a quarter of the size, and reading the code, gave four causes.

| Cause | How we knew |
| --- | --- |
| Clients left a node only once its mean answer took a quarter longer than the median, by when many time out | One node timed out 550 transfers in the 6 s after its steal rose to two cores |
| A weight rose only with answers, and the least weight brings one every few seconds | Three nodes as quick as the rest took 84 to 544 transfers a second over a minute, where the others took 2,300 |
| Each loop of each asker had to find a starved copy out by suffering, and again after its pings had been quick | By reading only |
| Urgency had no budget, and early hedges went to whoever came first | Hedges were 4.8% of messages, so their budget of 4% was spent. Most candidates had 80 ms to spare |

## A model

One machine shows none of this: packets are cheap there, and other work is louder than any setting. So `BalanceBenchmark` runs the real routing, hedging, link rests and client weights in modelled time. Its machines have four cores, which a host takes away
for moments, by shares drawn from a real run and drawn anew every 10 s or so. Packets pass tunnels on those cores. Checks and the log are stand-ins, and it has no helpers, disks or admission.

With the old rules at 38,000 a second it sent 111,000 packets of questions, where the machines had sent 107,000. An urgent trip took 4.9 ms for their 3.7, and 27 at p99 for 18. We fitted its costs to that run, so this is no proof.

These are 33 nodes at 60,000 a second for 8 s, on seeds 11 to 13, which we did not tune on. The switches are in `8f79c95d`.

| Each change by itself | Timeouts, % | Busy cores | Packets |
| --- | --- | ---: | ---: |
| None | 0.55, 0.91, 0.71 | 64.9 | 130,000 |
| A node measures its *strain*, and asks clients for a weight by it | 0.35, 0.56, 0.51 | 64.1 | 126,000 |
| Questions go by round trips plus strain, a whole asker at a time | 0.46, 0.84, 0.48 | 63.3 | 120,000 |
| Urgency and early hedges go to the checks with least slack, 900 urgent messages a second | 0.51, 0.57, 0.44 | 60.5 | 103,000 |
| A weight recovers without answers | 0.69, 0.79, 0.73 | 65.5 | 133,000 |
| **All** | 0.21, 0.39, 0.24 | 58.4 | 92,000 |

Eight seconds are too few for the recovery to matter. We had hoped for a tenth of the timeouts, and got two fifths. Much of the rest comes in the half second after a host turns busy.

## Why these shapes

- **Strain is the lateness of a timer, plus queue delay.** A task's own wait misses a pause of the whole machine, since no task is queued then. Steal misses quotas and too much work. [Reports of load lost once](asking-the-shards.md), because they were old and blind to both that and distance. Now they come with every answer, beside the asker's timings.
- **The weight is a plain function of strain.** Steal does not fall with the load, so a controller that sums its error would take every such node to nothing.
- **Askers leave one by one**, each at its own toll. Moving a share of every asker's messages would keep three times the links busy.
- **The budget needs no queue.** The slack that it allows falls with what is left of it.

## What gained nothing in the model

Seeds 2 and 3, at 600 urgent messages a second. Runs that should be alike differ by a third.

| Setting | Timeouts, % |
| --- | --- |
| Urgent messages pay a lower toll, drawn for each (in `8f79c95d`, removed) | 0.40, 0.19 |
| The same toll for all | 0.23, 0.22 |
| With the first row: 300 urgent messages a second; 1,200 | 0.39, 0.32; 0.20, 0.21, on 5 cores more |
| Nearly three times the early hedges, and sooner; almost none | 0.26, 0.27; 0.30, 0.36 |
| Hurrying counts 45 ms for 25 | 0.34, 0.34 |
| The weight falls with the cube | 0.33, 0.25 |

We had expected most from the first row, since an urgent message takes its own packet anyway.

## On 33 + 5 machines

The nodes changed their settings together every 8 s, at 75,000 a second and scale 0.25. Cells are medians of four turns. **Our switch spoilt the comparison that we wanted.** Turns with the old urgency still charged the budget, so busy nodes spent the next turns paying that off, and had no urgency at all.

| | Busy cores | Packets | Timeouts by rounds or one peer |
| --- | ---: | ---: | ---: |
| All as before | 81 | 153,000 | 0.063% |
| New routes and weights, urgency without a budget | 78 | 143,000 | 0.070% |
| New routes and weights, by accident no urgency, in two sets of turns | 66 and 70 | 78,000 and 80,000 | 0.13% and 0.16% |

So urgency halves those timeouts and costs about ten cores, and **routes and weights showed no gain in timeouts.** Both builds had the client's quicker recovery. We kept 900, by the model.

With that and [other changes](sixty-thousand.md), full size then timed out about 0.05% at 60,000. Its two most starved machines took 260 and 330 transfers a second, and the others 1,100 to 2,400. Neither had more timeouts than the usual node. A node sent about 3,000 packets a second, where it had sent 4,300 at a quarter of the size.

## On one machine

Nine nodes shared six cores at 1,200 a second, and two had a quota of a quarter of a core for 5 s in every 10. The new build timed out 0.37% with a p99 of 162 ms, and `f00ac591` 1.3% with 421. But without the quota they timed out 0.44% and 1.8%, and each ran once on a busy machine. So this shows only that nothing breaks.
In `StarvedNodesTest`, where banks do not steer, the other nodes' p99 stays at 18 ms and the starved ones answer within 64.

## What packets are left

For one of 33 graph nodes and a second, at 60,000. The split is from the model and the periods.

| Cause | Packets | The least |
| --- | ---: | --- |
| Ordinary questions and answers | 700 | [They trade one for one with waiting](halving-the-packets.md#no-schedule-beats-the-others-by-much) |
| Urgent ones, and hedges | 1,500 | None, for twice the timeouts |
| Reads about a mule's new neighbour, which every node makes for itself | 400 | A tenth, if one node of a zone read for all. They grow with the whole cluster's rate |
| To the leader | 210 | One for each entry |
| Pings, loads and news of legs | 200 | 100 |

## Stories that turn on luck

Any change of timing flipped some of the simulator's stories of overload. We ran two on more seeds. The load that stays a fifth over the capacity missed its limit on six of eight seeds under the old routing, and on seven under the new.
On busy hosts the last refusal came at 17.0 s, give or take 0.8, against a limit of 18, with or without strain in the choice of helpers. The old routing missed that on one seed of eight.
Where checks are the limit, that story also timed out a tenth to a third more than under the old routing, over four seeds.

**We then blamed luck for too much.** At first a helper's strain and its round trips counted against it, beside the queue that it tells. Both lag, so we suspect that checks stayed at home long after a burst.
The burst after a slow hand-over timed out 85 where 50 may, and 66 when they only chose among helpers. Now only another site counts against a helper, and that story passes.
A flood of costly mule checks on two cores got 3 to 9 transfers of another bank refused, on three seeds of three, and under the old routing on none of four. It timed out about half as many. Leaving strain out of the routes or out of a node's own queue did not cure that, nor did this.
