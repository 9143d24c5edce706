# A very large search waited for two other banks' to end

**Found by** a developer (a model), from the table of leases. It was not shown on real nodes.

**Cause.** A node has two leases for searches of over 2 million units, and each was kept to its search's end. A third sender's search waited for that, however small it was beside them.

**Fix.** The younger of the two gives up its lease once it has done twice as much as the waiting search ever has (`Leases`). So a search waits in proportion to its own size.
The oldest never gives way, so all end.

**Test.** `HardSearchesTest.aVeryLargeSearchDoesNotWaitForTwoFarLargerOnesOfOtherSenders` fails without it. The fix has not run on real nodes.

**Cost.** The search that gives way starts again. Among searches of like size that happens several times, each after twice the work.
