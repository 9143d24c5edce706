# The only member that all could reach went unelected

**Found by** an independent tester (a model), on real nodes behind a firewall.

**How it showed.** Four members reached the leader but not each other, and the cluster served. After 3 of about 30 restarts of that leader, nothing was saved: once for 105 s, and twice until the cut was healed.

There were two causes. We found the rarer one first, by reading, and took it for the whole bug.

## A log that is behind

**Cause.** A leader sends entries before it has written them itself, so a killed one can return with a shorter log than its followers. They then refuse it their votes.
None of them can win either, since each reaches only two of five. In Raft only a leader passes entries on, so that state lasts.
The same follows if that member was a follower that lagged, or has an old or empty disk.

**Fix.** A member without a leader already asks the others for reports, every 600 ms. If a majority answers and one of them has a more advanced log, it now copies that log
(`Borrower`), and the trim point if it needs that. Then it can win an ordinary election. A member that has a leader lends nothing.

Copying is safe for the reason that a vote is. If a member helped to commit an entry, then any log that is more advanced than its own holds that entry too, so it cuts off nothing that a commit rests on.
It acknowledges nothing and commits nothing by copying. A member whose disk is in doubt borrows only once it has passed [the guard](old-disks.md).

| Option | Why not |
| --- | --- |
| The leader syncs before it sends | Two syncs in a row for every transfer, and no cure for a follower that lagged or a bad disk |
| Pass votes and entries on through the member in the middle | A second path for all of the log's traffic |
| Elect first, and let the winner fetch the longest log | Ratis's election and its start of a term would both have to change |

**What was awkward.** Ratis takes entries only from a leader, so the borrower names itself as one until its next election. A real leader of the same term is turned away for that long, at most two of Ratis's time-outs.
Our first version used whatever term it had when the entries arrived. In one cold start a new leader lost its term just as four members borrowed, probably for that reason. It now takes nothing once a later term has begun.
Answers had always been small, so a connection counted as stalled until a whole one had come. Now any bytes count.

**Tests.** `BorrowingTest` has the four ways to be behind. Without the fix each waits out its 30 s with no leader.
One case of `OldDisksTest` expected no leader while the only holder of an entry could answer but not call. It now forbids borrowing, and a twin shows that borrowing keeps the entry.

**Cost.** None while there is a leader.

## A member that never stands

With that fix, a restart with an old or empty disk served within a second. But the tester's plain restarts still hung, at the third, and nothing had been borrowed.

**Cause.** Ratis restarts a follower's election timer whenever it grants a pre-vote. Four members that can never win each ask about four times a second, so the fifth never sees 200 ms of quiet.
By the code, it got through only if it was a candidate already, or bid out of turn in its first second. Among equal logs only a lower id is backed, and our runs with bad disks had happened to restart node 0.

**Fix.** `PreVote` grants a follower's pre-votes itself, by Ratis's conditions, and leaves the timer alone. Real votes are still Ratis's.

| Option | Why not |
| --- | --- |
| Go on bidding after the first second | A high id is never backed, nor a log without an entry of the current term |
| Stand without a pre-vote after a long wait | It would depose a leader that only this member cannot hear |

**Test.** `RatisLogTest.aMemberThatCannotWinKeepsNoOtherFromStanding`. Its first version restarted the member and passed without the fix, we think by that early bid. It now outlasts that second, and finds no leader in 30 s without the fix.

**Cost.** A member may now stand between another's pre-vote and vote, which can split that vote. We have not measured how often.

## Result

On five real nodes behind the tester's firewall, from the restarted node's first HTTP answer to the next saved transfer:

| Restarts | Wait |
| --- | --- |
| 36 after a kill. None needed to borrow | At most 0.5 s |
| Two with an old disk, and one with an empty one. Each borrowed | 0.7, 0.6 and 1.0 s |

That was before the borrower's term was fixed. With it, on a far busier machine, twelve kills took at most 1.6 s, and the three bad disks 1.1, 0.4 and 1.4 s.
