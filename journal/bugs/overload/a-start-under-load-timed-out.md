# A cluster that started under load timed out hundreds of transfers

**Found by** runs on many machines. A developer (a model) gave it a seeded story, and another traced it.

**Cause.** While the nodes start they refuse, and the refused come back. So the first 100 ms met three times the load. A node trusts 50 transfers before any answer, holds the rest for 60 ms, and then lets them in too.
Rationing began only once the queues had been reported, when 490 were in at a cluster that decides 280 in that time.

**Fix.** A node that has heard of no decision in time counts what it refuses as demand. If over 1,000 a second are still being refused there when it opens, it rations from that moment, with a window of 12.
Those senders were being refused already, so this only ends their refusals gradually. Banks within their share pass, and a load that begins after the start is treated as before.

**Test.** `TimePromisesTest.aStartOfAllUnderLoadTimesNothingOut`: 198 timeouts before, and none on 24 seeds now.

| Tried | Result |
| --- | --- |
| Rationing after any refusals in the last period | `StartingTest` failed: a load that began just after the last refusal had 40 to 60 refused |
| A first window of 25 | 1 to 26 timeouts on 14 of 20 seeds. All nodes fill their windows in the same moment |

**Cost.** The window grows by an eighth each period. So a large cluster takes about 1.5 s to reach its full rate, where it timed out before.
