# A clock that stepped back and forth made a retention forget early

**Found by** an independent tester (a model) of clocks, on five real nodes under libfaketime.

**How it showed.** The leader's wall clock was set a minute back and set right again, ten times. A transfer was forgotten 45 s into
a retention of ten minutes, and its resend got a second row.

**Cause.** `Aging` added the difference between two entries' wall times, held between 0 and two minutes. A step back took nothing off,
and the step that corrected it was added whole. By the same sum, a freeze of all nodes under one leader counted for up to two minutes.

**Fix.** Each entry now ends with the leader's monotonic clock (`Proposal.Uptime`), and age is the sum of its steps within a term.
One step counts for 2 s at the most, since even an idle cluster has an entry every 400 ms. An entry without it ages as before,
so an old log forgets the same things at the same positions. The checkpoint keeps the reading where it kept the wall time.

Keeping the highest wall time of the term would have needed no new format. But each jump ahead would still have counted, and
nothing would have aged afterwards until the true time had caught up.

**Tests.** `ClocksTest.clocksThatStepBackAndForthAgeNothing` and `aFreezeOfAllNodesAgesLittle`; `AgingTest` for old entries.

**Cost.** The log's format is 6, which older releases refuse, so all nodes stop for the upgrade. An entry grows by up to ten bytes.
