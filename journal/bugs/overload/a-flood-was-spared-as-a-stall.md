# A flood was spared as if it had sat out a stall

**Found by** a developer (a model) who traced [failures on other seeds](overload-stories-turn-on-their-seeds.md) in the simulator.

**How it showed.** On noisy hosts, a flood left 3,300 decided in time in three seconds, of a capacity of 6,000. Drafts of other fixes had a seed with 2,400.

**Cause.** A period counts as stalled if few answers are in time, and a flood can make all of them late. Its whole queue, about 6,000, was then exempt from shedding, and displaced new transfers for seconds.

**Fix.** In a flood, a queue that is longer than a stall would leave is not spared.

**What failed.** Not counting such periods as stalled at all refused 8,500 after a true stall of the `front` loops, whose burst looks like a flood.
Telling the two apart by the number of late answers did not mend it: one period with few was enough to spare all.

**A wave was also let in on stale reports.** A node lets a long queue in only once two periods have shown it. After a stall of the node, one of those was from before, and showed an earlier wave. 2,700 timed out. A period from before a stall no longer counts.

**Cost.** If a flood meets a true stall, banks over their share are refused also for what came in its first second.

**Tests.** `OtherSeedsTest.noisyHosts` with seed 4054, and `aFloodBehindAWave`.
