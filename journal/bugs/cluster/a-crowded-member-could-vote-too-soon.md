# A member on a crowded host could vote again too soon

**Found by** an independent tester (a model) of fixes to the log, from reading [the fix for slow elections](slow-answers-elect-nobody.md), which caused it. It was never seen on real nodes.

**How it could show.** A member that comes back with an old disk may have forgotten a vote, so it waits until no election can still count that vote. With three nodes to a core it waited 1.8 s, while a member on another host may count votes for 2.4 s. One term could then have had two leaders.

**Cause.** Each member worked the bound out from its own timers, and a division rounded it down.

**Fix.** The bound is one constant, and each member's longest stretch follows from it.

**Test.** `LongestElectionTest` compares JVMs with unlike settings. It fails without the fix.

**Cost.** On such a host, that wait is 0.6 s longer.
