# A stamp was refused just after a seat had moved

**Found by** the simulator, on seed 36 of `GradedPolicyTest` at `1be6ac80`. No release had it.

**How it showed.** Two members had wrong clocks, and three had right ones. A transfer without a time was refused 4 ms after a new placement.

**Cause.** The leader counted only the readings of the present seats, and had not pinged the newcomer yet.

**Fix.** While fewer than five readings are fresh, that of a former member counts too. A stamp still rests on three machines' clocks.

**Test.** `ClusterClockTest`. That seed, replayed with only this change, stamps the transfer.

**That fix let one seat count twice,** as a review found. The former member stood in for any member that was unheard, not only for its successor.
Take a site with two seats and a wrong time server, one of whose seats moves within the site while a member elsewhere is down. For up to 2 s, three wrong clocks agreed.
Now the former member's reading goes when its successor is first heard. `ClusterClockTest` has that story too.
