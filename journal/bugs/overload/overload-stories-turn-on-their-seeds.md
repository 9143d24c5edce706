# Some overload stories fail on other seeds

This is about rationing. [Its successor](../../one-queue.md#in-the-simulator) passes `aStallOfASecondIsOverInFiveOnEverySeed`, and has its own count of failures on other seeds.

**Found by** the developer (a model) of [rationing](../../rationing.md#in-the-simulator). Another developer (a model) shifted the seeds of 64 stories of overload and stalls six ways, and traced admission in a failure of each kind.
8 of the 384 runs failed. The committed seeds pass, and no limit was changed. There are four causes, all in the product.

| Story | Failures | Cause |
| --- | ---: | --- |
| `aStallOfASecondOnAllNodes`, with slow writers | 4 | A timeout writes one more fact, for the index of timeouts. So writers that are behind have more to do for each transfer, and stay behind. The backlog took 5.1 s to drain, at the story's limit. With that fact left out it took 2.1 s |
| `aLoadThatStaysAFifthAboveTheCapacity…` | 2 | The window shrinks to about one request of 20, and a node takes a request if half of it fits. So the delay stays above the window's target, and chance decides whether 0.1 percent time out |
| `slowAnswersAndStalls…`, requests of 100 | 1 | A chance cluster of requests used up the budget of timeouts, which at that rate is less than two requests. The test for a surge allows for the size of requests, and the budget does not |
| `slowAnswersAndStalls…`, single lines | 1 | The stall came 1.1 s into the load. `Offers` looks for the usual rate in spans half a second apart, counted back from now, and each either held the stall or began before the load. The steady rate then passed for a surge |

**The last is [mended](an-early-stall-passed-for-a-surge.md).** The second failed on 2 of 12 seeds before [requests were cut to the window](a-flood-timed-out-a-calm-bank.md), and on 1 after.

**Tried for the third:** a budget of at least four requests. The one seed in 40 that failed still did, 0.8 s later, so it was taken out.

**Not mended.** The first needs the index to hold many timeouts in one fact, which changes the stored format. It also lengthens the refusals after a long stall, we suppose.
Copies must store the same facts, so one could hold only the timeouts of one entry of the log on one shard, which are seldom more than one. We reasoned that and did not run it.

**Twelve more shifts**, before and after [detours](../cluster/a-bridged-partition-timed-out.md), [checks by deadline](a-burst-timed-itself-out.md) and [inherited checks](a-restored-cluster-refused.md). 17 and 21 of 768 runs failed.

| Story | Before | After |
| --- | ---: | ---: |
| `aStallOfASecondOnAllNodes`, with slow writers | 10 | 12 |
| `aLoadThatStaysAFifthAboveTheCapacity…`, with slow writers | 2 | 4 |
| `slowAnswersAndStalls…`, requests of 100 | 3 | 3 |
| `aLoadThatCreepsPastTheCapacity…`, with slow checks. Not traced | 1 | 2 |
| `slowMachinesThatOftenStall`. Not traced | 1 | 0 |

The first fails on about half of all seeds, so any change of timing may well fail it on the committed one.

## Two of these lie mostly in the stories

**The real store hardly has the first cause.** It appends a fact to a buffer, and another thread stores many under one key. The simulator charges the writer the same for every fact, so a timeout costs it a fifth more.
`LiveFactBenchmark`, without alerts, on 3.6 million transfers, in three pairs of runs:

| For each transfer | None times out | All do |
| --- | ---: | ---: |
| The writing thread, µs | 3.26, 3.32, 3.52 | 3.28, 3.49, 3.55 |
| RocksDB's threads and the sorting one, µs | 2.44 to 2.59 | 2.40 to 2.53 |
| Bytes | 99.9 | 106.0 |

That is 1 to 6 percent, before the writer's work on edges. With the fact priced at a third, a half or two thirds of another, the twelve seeds all pass. `refusalsEndWithinTwoSeconds…` still fails at each price.

| Cure in the product | Why it was not built |
| --- | --- |
| Store a timeout's row in the index in place of the feed, or one mark for a block of rows | After an upgrade, copies replay from different checkpoints, and would hold different facts. A rebuild that takes pages from two could lose a row, or an item of the queue |
| Write the index on another thread | The real store does. It would change only what the simulator sees |

**The creeping load with slow checks** failed on 5 of 12 further seeds, with 0.11 to 0.22 percent timeouts. Since checks begin by deadline, that cluster decides about 3,150 a second, and the story still takes 2,800 for its capacity.
So in the traced run refusals began at 4.2 s, and the timeouts that begin them fell into the span from 4 s on, which is meant to come after. Scaled to 3,150, it passed on all 13 seeds.

**Both stories stay as they are.** Either change would make a failing test pass by changing its workload, and the lower price makes it easier.

**The load a fifth above the capacity** had [one more cause](one-node-stayed-open-in-an-overload.md), which is mended.

**Test.** `TimePromisesTest.aStallOfASecondIsOverInFiveOnEverySeed` is the first on twelve seeds, marked as expected to fail. The second and third have none of their own.

## Fifteen more shifts, with one queue (open)

A developer (a model) ran 97 stories at `cf360f68`, adding 1,000, 2,000 and so on to each seed. Fifty shifts were planned, and fifteen and a half ran. 22 of 1,510 runs failed. None was traced or mended.

| Story | Shifts that failed, in thousands | By |
| --- | --- | --- |
| `SurgeTest.noisyHosts…` | 1, 2, 3, 8, 9, 10, 15 and 16 with slow writers, 5 with slow checks | 3 to 142 refusals, 3 s or more after the flood |
| `SurgeTest.busyHosts…` | 8, 12, 15, 16 | 10 to 269 refusals, 8 s or more after the stall |
| `aFloodDoesNotPassForTheUsualRate` | 5, 6 | 2,900 and 2,000, where under 2,000 are allowed |
| `aStallOfASecondOnAllNodes` | 7, 8 | 2 timeouts and 1 |
| `SlowLogTest.aStallAfterWhichOneNode…` | 6, 15 | 31 for under 30, and 588 for none |
| `aLoadThatStaysAFifthAboveTheCapacity…` | 16 | 1.8 percent timeouts |
| `banksThatAreOverTheirShare…` | 5 | 3 refusals of banks within their share |
| `noCheckIsLeftToEachOther…` | 7 | Timeouts |

`SurgeTest.noisyHostsRefuseNothingNeedlesslyOnOtherSeeds` has the first, and is expected to fail. The others have no test.

## Those eight stories, traced

Another developer (a model) ran the eight at `fb3a680f` with sixteen shifts. Other changes had moved most failures to other seeds, and 23 of 336 runs failed.

| Story | Failures | Cause |
| --- | ---: | --- |
| `aStallOfASecondOnAllNodes` | 9 | [Late checks kept new transfers out](late-checks-kept-out-new-transfers.md) |
| `noisyHosts…` and `busyHosts…`, by late refusals | 6 | [Refusals outlasted the excess](refusals-outlasted-a-flood.md) |
| `noisyHosts…` by its rate, and `aFloodDoesNotPassForTheUsualRate` | 2 | [A flood was spared as a stall](a-flood-was-spared-as-a-stall.md) |
| `aStallAfterWhichOneNode…`, by refusals | 3 | [A first guess kept the limits low](a-first-guess-kept-the-limits-low.md) |
| The same, by 33 timeouts | 1 | The one node's limit grows too slowly, it seems. Not mended |
| `busyHosts…`, by refusals before the stall | 2 | Two seconds into the load no rate is proven yet, and 22 overdue transfers began the shedding. Not mended |

With the fixes, 3 of those 23 fail, all of the first row. The last two rows' seeds pass too, but perhaps only because the timing has changed. The whole 336 were not run again.
Of 30 runs of the noisy and the busy hosts on fresh seeds, one failed: it decided 2 percent less while shedding than before. That was not traced.
`OtherSeedsTest` and `SlowLogTest` have the seeds of both lists, in place of `noisyHostsRefuseNothingNeedlesslyOnOtherSeeds`.

## Six more shifts (open)

A developer (a model) ran 96 stories at `95344870`, adding 101,000 to 106,000 to each seed. Fifty shifts were planned, but one takes a busy core a quarter of an hour, and a few stories were not reached. 6 of 565 runs failed, none by a check of safety. None was traced or mended.

| Story | Shifts that failed, in thousands | By |
| --- | --- | --- |
| `hostsThatTurnSlowAfterABurst…`, with slow writers | 101, 104, 105 | 6.9, 2.2 and 1.4 percent timeouts, for under 1 |
| `tenTimesTheCapacity…`, with slow writers and a slow network | 102 | 1.17 percent timeouts, for under 1 |
| `aLoadThatStaysAFifthAboveTheCapacity…`, with slow checks | 106 | 0.21 percent timeouts, for under 0.1 |
| `aStallAfterWhichOneNode…` | 104 | 31 timeouts, for under 30 |

Each has a test in `OtherSeedsTest` that begins at its first failing seed, and is expected to fail.
