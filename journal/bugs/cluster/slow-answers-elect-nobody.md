# Members that answered slowly elected nobody

**Found by** a developer (a model), as [a storm of elections on two busy cores](../checks/hard-searches-on-two-cores.md). That cure holds only where the whole cluster shares one machine.

**How it showed.** With 0.2 s added each way between the members, four of them had no leader 8 s after the fifth was stopped.

**Cause.** An election had at most 0.3 s, and a link that was silent for 0.2 s counted as stalled. Neither grew when elections failed.

**Fix.** Each member times the answers to its roll calls and requests for votes. While no majority answers within 0.1 s, it stretches these timers to four round trips, and at most eightfold (`Timers`). One quick answer from each of two members ends that.

**What failed.** With that alone, all four stood at once and split the vote, and a leader came after 7.3 s. Now a member whose timers are stretched gives way once to a rival with a better claim (`Rivals`). The leader then came after 3.2 s. Each is one run, on a busy machine.
A fixed setting would have made every change of leader as slow.

**The guard.** A restarted member must not vote while an election can still count a vote that it has forgotten. An earlier try stopped here, since every start would have to wait for the longest election.
But a candidate that answers the guard shows its term. So only a start that misses a member waits. Under format 4 nothing is stretched, since 0.2.0 does not wait.

**Tests.** `SlowVotesTest`, which was marked as expected to fail, and `OldDisksTest.aMemberThatMayHaveVotedForASilentOneOutwaitsTheLongestElection`.

**Cost.** A member that starts after a kill while another is down takes its seat no sooner than 2.4 s after it opens its log, instead of 0.3 s. Answers that take over 1.6 s still elect nobody. Two more private fields of Ratis are replaced.
