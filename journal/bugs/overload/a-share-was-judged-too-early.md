# A calm bank was shed for what it seemed as a flood began

**Found by** `FlaggedHubsTest`, after the routing by strain had changed the timing. No release had it.

**How it showed.** Ten transfers of a calm bank arrived 60 ms into another's flood of costly checks, waited nearly a second, and were refused.

**Cause.** Whether a request may be shed was settled once, when it arrived. The shares had not heard of the flood by then. We first searched the routing, and three changes to it cured nothing.

**Fix.** The share is judged again before a request is shed.

**Test.** `aFloodOfCostlyMuleChecksLeavesOthersTheCoresThatTheyNeed`, unchanged. Three other seeds refuse none, with the fix or without.
