# One clock that was ahead for a moment moved all later stamps

**Found by** an independent tester (a model) of clocks, on five real nodes under libfaketime. The manual had admitted the moved
stamps, but not the wrong answers.

**How it showed.** The leader's clock was an hour ahead for 2.5 s. With every clock right again and that leader dead, ten real rings
that mixed stamped and timed legs raised no alert, and twenty that were no rings raised one.

**Cause.** A stamp is the leader's time, or the last stamp plus one if that is more. Stamps must rise, so one wrong reading lasts for as
long as it was ahead.

**Fix.** The leader dates entries by `ClusterClock`: the median of the five seats' clocks. Their readings ride on the answers to the pings
by which nodes already judge the leader. A reading was taken between its ping and its answer, so the median is known as an interval.
The leader's own clock stands if it lies inside, and else the nearer end does. That needs no tolerance to tune: a clock that is 300 ms
wrong is outvoted like one that is a year wrong, ahead or behind. A member that has died goes on voting with its last reading.
The ledger's rule is unchanged, so old logs give the same stamps.

Analysts' actions and the console's overview go by the same clock. The tester had read in the code that a resent note is recognised by comparing
two nodes' dates, so a skew of over a minute would have saved it twice.

**When most clocks step at once,** as under a bad NTP server, the median steps with them. We first argued that nothing could be gained, since waiting lengthens the error of a right step by as much as it
shortens that of a wrong one. That was mistaken: a wrong step of a day that lasts a minute does harm for a day, and waiting that minute out costs a right step only the minute.

So each node holds its wall clock against its monotonic one (`SteadyClock`). It follows a step forward once that has lasted as long as it is large, or an hour, and until then goes by elapsed time. A right step is thus followed
late by no more than a wrong one would have done harm. Noise and small steps pass within their own size, so there is no tolerance to tune. Steps back are followed at once, and so is the return from one.

| Other design | Why not |
| --- | --- |
| Slew | Every stamp that slewed toward a wrong clock is ahead for good, and a right step of a day would take days |
| Doubt steps back too | The end of a wrong step that had been believed would be doubted as well, and stamps would run on ahead |
| Refuse transfers without `time` while in doubt | An outage of up to an hour, after right steps too |
| Let stamps fall back | They are promised to rise, and legs saved before the fall would follow those saved after it |

**Measured** with the tester's script, changed to put all five clocks an hour ahead for 2.5 s. One run each. Before, 0 of 10 real rings alerted and 20 of 20 that were none did. Now 10 of 10 do, and 0 of 20.

**What cannot be closed.** Take two runs in which most seats' clocks step a day forward and stay. In the first they were a day behind, and in the second they were right. The nodes read the same clocks in both, so they stamp alike.
Until they follow, the first run's stamps are behind. Once they do, the second run's are ahead, and since stamps rise strictly they stay so until the true time has passed them. The wait only chooses where one error ends and the other begins.
A start is the same with no wait at all: a node cannot tell a clock that is a day ahead from an outage of a day. Nor can stamps that an older release has moved be brought back.

**Tests.** `SteadyClockTest`, and `ClocksTest` with what stays as a known bug. Its story that stamps follow a step of an hour within a second could not hold together with `stampsAreTrueAgainAfterMostClocksWereAhead`, by the argument above.
It now asks that they follow within a second of the wait's end.

**Cost.** Eight bytes in each answer to a ping, and two medians of five for each entry. After a right step forward of most clocks, stamps and dates stay behind for up to an hour more, unless the members are restarted.
A machine that was suspended, with its monotonic clock, sees such a step.

An independent tester (a model) of this fix read that the two medians are taken without a lock, so they could cross and make `Math.clamp` throw on an API thread. It was never seen, and has no test. They may now cross.
