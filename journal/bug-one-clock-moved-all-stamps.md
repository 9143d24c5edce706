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

**What cannot be closed.** Take two runs in which most seats' clocks step an hour forward. In the first they were an hour behind, and are now right. In the second they were right.
The nodes read the same clocks in both, so they stamp alike. In the first run stamps must follow the step within some time, or they stay an hour behind the banks' times, which hides and invents the same
rings. So in the second run, if the error lasts that long, a stamp is an hour ahead. Stamps rise strictly with position, so every later one is at least that, until the true time has passed it.
Following slowly, or only after a wait, would shorten the second error by as much as it lengthens the first. The same holds for stamps that an older release has already moved.

**Tests.** `ClocksTest`, with what stays as a known bug.

**Cost.** Eight bytes in each answer to a ping, and two medians of five for each entry.

An independent tester (a model) of this fix read that the two medians are taken without a lock, so they could cross and make `Math.clamp` throw on an API thread. It was never seen, and has no test. They may now cross.
