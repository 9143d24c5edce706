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

**Tests.** `ClocksTest`, with what stays as a known bug.

**Cost.** Eight bytes in each answer to a ping, and two medians of five for each entry.

An independent tester (a model) of this fix read that the two medians are taken without a lock, so they could cross and make `Math.clamp` throw on an API thread. It was never seen, and has no test. They may now cross.

## When most clocks step at once

This section took for granted that a stamp must be given. [Refusing one](../../stamps-need-three-clocks.md) has since ended the lasting harm, and dead members vote no more.

Under a bad NTP server the median steps too. We first argued that waiting before a step is believed gains nothing. That was too strong: a wrong step of a day that lasts a minute does harm for a day,
and waiting that minute out costs a right step only the minute.

**The attempt.** Each node held its wall clock against its monotonic one. It followed a step forward once that had lasted as long as it was large, or an hour, and went by elapsed time until then.
With all five clocks an hour ahead for 2.5 s, on real nodes, one run each:

| | Real rings that alerted | False rings that alerted |
| --- | --- | --- |
| Without the wait | 0 of 10 | 20 of 20 |
| With it | 10 of 10 | 0 of 20 |

**Why it was taken out.** It moved the same wrong answers to a cluster whose clocks are all right. After a step that is a correction, and after machines have been suspended, stamps stayed behind for up to an hour.
Those are the more usual steps. It also failed `ClocksTest.stampsFollowWhenAllClocksAreSetForward`, and that test is not wrong. A start with wrong clocks was not helped.

| Other design | Why not |
| --- | --- |
| Slew | Every stamp that slewed toward a wrong clock is ahead for good, and a right step of a day would take days |
| Refuse transfers without `time` while in doubt | An outage of up to an hour, after right steps too |
| Let stamps fall back | They are promised to rise, and legs saved before the fall would follow those saved after it |

**Why no rule avoids both.** Take two runs in which most seats' clocks step an hour forward. In the first they were an hour behind, and in the second they were right. The nodes read the same clocks in both, so they stamp alike.
Until they follow, the first run's stamps are behind. Once they do, the second run's are ahead, and since stamps rise strictly they stay so until the true time has passed them. A wait only chooses between the two errors.
A node that starts cannot tell a clock that is a day ahead from an outage of a day. Nor can stamps that an older release has moved be brought back.
