# A stamp was refused just after a seat had moved

**Found by** the simulator, on seed 36 of `GradedPolicyTest` at `1be6ac80`. No release had it.

**How it showed.** Two members had wrong clocks, and three had right ones. A transfer without a time was refused 4 ms after a new placement.

**Cause.** The leader counted only the readings of the present seats, and had not pinged the newcomer yet.

**Fix.** While fewer than five readings are fresh, that of a former member counts too. A stamp still rests on three machines' clocks.

**Test.** `ClusterClockTest`. That seed, replayed with only this change, stamps the transfer.
