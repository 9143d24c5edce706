# A stall's late checks kept new transfers out (open in part)

**Found by** a developer (a model) who traced `aStallOfASecondOnAllNodes` on [other seeds](overload-stories-turn-on-their-seeds.md). With slow checks, 9 of 48 runs had 1 to 6 timeouts over 2 s after the stall.

**Cause.** Checks that are late anyway do not count against new transfers. But for a bank within its share that had many in flight, they did. So it got less room than a bank over its share, and waited until it was overdue.

**Fix.** While a stall's queue drains, both get the same room. We saw no cost.

**Wrong guess.** We first blamed limits that the late checks' latency had cut. A higher floor at the end of the queue left the traced seed as it was.

**Still open.** Three of the nine seeds still fail, by 1 to 4 timeouts. In one trace, a node's limit was full at that moment.

**Tests.** `OtherSeedsTest.aStallOfASecond`, and `aStallOfASecondOnEverySeed`, which is expected to fail.
