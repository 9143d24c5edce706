# Neighbouring gaps cost all five members their logs (partly open)

**Found by** an independent tester (a model) of fixes to the log, twice on real nodes.

**How it shows.** While all are stopped, three members lose one closed segment, and the other two the next. Every entry is on two disks or more, but all five set their logs aside. 0.2.0 mends no gap at all.

**Cause.** [A gap is filled](a-missing-segment-cost-the-whole-log.md) only by a member that has the entries on both its sides, as proof that their logs agree. Each member that has the gap's entries lacks one side.

**Fix.** If the member's own entries on both sides have one term, one leader made them and all between. Any entry of that term is then the lost one, whoever gives it. That covers segments that closed because they were full. It costs nothing, and changes no message.

**Left: a gap at a change of leader.** We had guessed that two members could vouch for one side each. That is unsafe. Say a leader wrote entries 10 to 19 and fell, and its successor committed other ones there. The old leader later took a trim point at 29, and lost it.
It now agrees with the asker at 9 and at 30, just as a sound member does that lost 20 to 29. Nothing in their files tells the two apart, and the old leader's entries would be served as committed.
A hash chain over the entries would, but that is a new format. The case takes five damaged disks, where two are promised, and the files stay in `log/damaged`.

**Tests.** In the log's `BadDisksTest`: `neighbouringGapsWithinATermAreFilled`, which fails without the fix, and `neighbouringGapsAreFilled`, which is expected to fail.
