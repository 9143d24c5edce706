# Members that answer slowly elect nobody (open)

**Found by** a developer (a model), as [a storm of elections on two busy cores](../checks/hard-searches-on-two-cores.md). That cure holds only where the whole cluster shares one machine.

**Cause.** An election has at most 0.3 s, and a link that is silent for 0.2 s counts as stalled. Neither grows when elections fail.

**Tried.** With 0.2 s added each way between the members, four of them had no leader 8 s after the fifth was stopped. With all the log's timers six times as long, they had one. As a fixed setting that would make every change of leader six times as slow.

**Not built.** Timers that grow with each failed election. The guard waits for the longest election before it lets a restarted member vote, since a lost vote must not be cast twice. So all members must agree on the bound, which needs a new format, and every start would wait that long.

**Test.** `SlowVotesTest`, marked as expected to fail.
