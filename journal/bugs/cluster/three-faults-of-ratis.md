# Three faults of Ratis 3.3.0 (mended)

**Found by** a reviewer of the design (a model), who read Ratis's later commits. None was seen on whole nodes.

| Fault | Fix | Test |
| --- | --- | --- |
| The log closes under its lock, and waits for the thread that evicts its cache, which may be waiting for that lock | `Replica.close` ends that thread first | `RatisLogTest.aMemberClosesWhileItsCacheIsAboutToBeEvicted` |
| A candidate raises its term under a lock of its own. So it could vote for a rival and then unseat it, or write a second vote for one term | `Voter` takes the candidate's lock too. `VoteFile` keeps a term's first vote | `VoteFileTest` has the second vote. No test stages the race for the lock |
| No other move is taken while a newcomer copies the log, and one that answers is never timed out. A lost site could not give up its seat meanwhile | The leader calls the newcomer off when a member must leave, or when it is no longer named | `SeatsTest.aNewcomerThatGetsNowhereGivesWayToAMemberThatMustLeave` |

A newcomer that was called off keeps what it has copied.
