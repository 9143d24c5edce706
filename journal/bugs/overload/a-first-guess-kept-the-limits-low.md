# A first guess kept the limits too low, and a new load was refused

**Found by** a developer (a model) who traced `SlowLogTest.aStallAfterWhichOneNode…` on [other seeds](overload-stories-turn-on-their-seeds.md). Three of sixteen had 437 to 10,024 refusals.

**Cause.** We looked at the story's stall first. But in the traced run the refusals came in its first second. The nodes take the mean of their base latencies, and some still reported the first guess of 15 ms.
So the base was 49 ms where answers took 70, and the limits stopped growing. The base is put right only while there is no queue, and those limits made one.

**Fix.** Until the base is learnt, it is at least what the trips through the log take, unless load is being held back.

**What failed.** Reporting a node's own first answers in place of the guess. A flood from idle then taught a base of 75 ms where 49 was true, and `tenTimesTheCapacityFromIdle…` failed.

**Cost.** None that we saw. Nothing was run on real processes.

**Test.** `SlowLogTest.aLoadThatBeginsAtOnceIsNotRefused`.
