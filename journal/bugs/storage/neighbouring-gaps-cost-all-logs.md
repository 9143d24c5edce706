# Neighbouring gaps cost all five members their logs (open)

**Found by** an independent tester (a model) of fixes to the log, twice on real nodes.

**How it shows.** While all are stopped, three members lose one closed segment, and the other two the next. Every entry is on two disks or more, but all five set their logs aside. 0.2.0 mends no gap at all.

**Cause.** [A gap is filled](a-missing-segment-cost-the-whole-log.md) only by a member that has the entries on both its sides, as proof that their logs agree. Each member that has the gap's entries lacks one side.

**Not tried.** Two members could vouch for one side each. It takes five damaged disks, where two are promised, and the files stay in `log/damaged`.

**Test.** `BadDisksTest.neighbouringGapsAreFilled` of the log, which is expected to fail.
