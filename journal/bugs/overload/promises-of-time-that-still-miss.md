# Promises of time that still miss (open)

**Found by** independent testers (models) and by earlier runs on many machines. A developer (a model) gave each a seeded test at the promise's own limit, marked as expected to fail.
Every figure here is from the simulator or from counted work. Nothing was timed on real processes.
Since then, [a start under load](a-start-under-load-timed-out.md) and [costly mule checks](../checks/mule-checks-counted-against-nobody.md) are mended, and so is [a flood](a-flood-timed-out-a-calm-bank.md) but for its first second.
So are [a bridged partition](../cluster/a-bridged-partition-timed-out.md) and most of [a slow hand-over](a-burst-timed-itself-out.md). [Refusals after a stall](refusals-outlast-a-stall.md) were tried.

| Miss | Test | Figure | Cause |
| --- | --- | --- | --- |
| A flood times out a calm bank | `TimePromisesTest.aFloodOfFullRequests…` | 47 and 184 of 494 | Fairness ends at the door: both wait in the same queues. The story's cluster is small, so the one request that an idle node always takes overfills it. With single lines only 2 to 4 timed out, in the first second |
| Refusals outlast a 2 s stall of all writers | `…refusalsEndWithinTwoSeconds…` | 3,054 in the third and fourth second after, at 90 percent load | The door is shut while the backlog drains, and the refused come back |
| A start under load | `…aStartOfAllUnderLoad…` | 198 timeouts | Not traced |
| A lead that takes 150 ms to pass | `…aSlowHandOver…` | 188 timeouts, where 84 are allowed | The pause is longer than the deadline |
| A bridged partition | `…aBridgedPartition…` | 128 timeouts, where 18 are allowed | Not traced. All fall in the second in which the lead moves |
| Flagging a hub, or a wide identifier's holder | `FlaggedHubsTest.aFlagTimesOutNoTransferBetweenStrangers` | 43 and 44 timeouts, if the reading takes 0.3 s | Every search waits for the mule's neighbours |
| Costly mule checks | `FlaggedHubsTest.costlyMuleChecksCostOnlyTheirSender` | About 500 of another bank's 800 time out or are refused | Only ring and flow searches have a share for each sender |
| One large search | `trail.HardSearchesTest.aLargeSearchFits…` | Just over 5 s with 600,000 partners at each end | Its counted work, at the fixed pace of hard searches |

## What did not show

- **Timeouts for as long as a bridged partition lasts.** In 14 stories of five and eight nodes, with the leader, a follower or two nodes cut off, none came after the first second.
- **Late alerts after three nodes were killed.** In six stories at 70 percent load, the last alert was read 1.9 to 3.9 s after the restart. One more story, with a quarter of the processors' speed during the start, had none late either. It has since been [reproduced and mended](../cluster/the-log-came-back-before-the-shards.md).
- **Refusals that never end.** At 95 percent load they ended within 5 s of the stall's end.

## Why refusals outlast a stall

A trace of that story shows three parts. The door shuts 1.25 s into the stall. The 2,250 transfers that got in take until 1.3 s after its end. Then the refused come back, and the cluster decides its full 2,000 a second until they are gone.
So it is never idle, and no rule at the door can shorten this for senders that keep trying: a stall of 2 s at 90 percent leaves 3,600 transfers, and the spare 200 a second take 18 s over them.
The story's banks give up after a second, which is the only reason that it ends in 3.5 s. Ending sooner means more of them giving up, or letting them in to time out. Nothing was changed.

In the bridged partition, all transfers of the 450 ms before the lead moves time out, and none after.

## Tried: going on without a hub's sketch

A prototype fetched the sketch beside the filter's levels, and meanwhile took every account for a possible neighbour, to be cleared on its shard. `MuleBenchmark`, seed 31, scale 0.003, a hub of 600,000 payers:

| | Questions for each check | Checks of over 8 rounds |
| --- | ---: | ---: |
| No hub is flagged | 0.6 | none |
| Waiting for the sketch, over the 3 s after the flag | 3.84 | 0.18% |
| Going on | 4.05 | 0.03% |

The sketch took five notices, or 750 transfers, so each of those asked about 29 questions instead of 3.8. That load falls on the check loops, where admission reads it as overload,
as it did [when reads were sent there](../../mules-in-memory.md#on-real-processes). We expect it to turn one moment's timeouts into refusals at peak, could not time that, and dropped it.

The same run shows a lasting cost. For as long as a hub is flagged, a mule check takes about 45 µs and 3.6 reads, against 5 µs otherwise, because it lists its payee's links.
That may be why refusals after such a flag were once seen not to end.
