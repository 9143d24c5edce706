# The only member that all could reach went unelected

**Found by** an independent tester (a model), on real nodes behind a firewall.

**How it showed.** Four members reached the leader but not each other, and the cluster served. After 3 of about 30 restarts of that leader, nothing was saved: once for 105 s, and twice until the cut was healed.

There were two causes. We found the rarer one first, by reading, and took it for the whole bug.

## A log that is behind

**Cause.** A leader sends entries before it has written them itself, so a killed one can return with a shorter log than its followers. They then refuse it their votes.
None of them can win either, since each reaches only two of five. In Raft only a leader passes entries on, so that state lasts.
The same follows if that member was a follower that lagged, or has an old or empty disk.

## Borrowing a log, which lost

The design is in the commit "log: let a leaderless member borrow a more advanced log", and "log: take entries only from a leader" removes it. It was never released.

A member without a leader already asks the others for reports, every 600 ms. If a majority answered and one of them had a more advanced log, it copied that log
(`Borrower`), and the trim point if it needed that. Then it could win an ordinary election.

**Why we thought it safe.** If a member helped to commit an entry, we argued, then any log that is more advanced than its own holds that entry too. That is the reason for Raft's rule on votes.
Copying acknowledged nothing and committed nothing, and a member whose disk was in doubt borrowed only once it had passed [the guard](../../old-disks.md).

**The counter-example** came from an independent reviewer (a model). It is figure 8 of the Raft paper, with members a to e:

1. In term 1, a writes `saved`, and loses the lead before it is committed.
2. d leads term 2, and writes `never saved` at the same index, to its own log alone.
3. a leads term 3, and commits `saved` on a, b and e, beneath an entry of that term.
4. c gets `saved` and word that it is committed, but not the entry of term 3. Its disk is slow, so `Inbox` notes the committed index, and will tell Ratis after the sync.
5. a and b go out of reach, and e returns with an old disk. c hears d and e, a majority, and d's log is the most advanced: it ends in term 2, and c's in term 1.
6. c borrows d's entry in place of `saved`. The sync ends, the noted index is committed, and c's node reads `never saved`.

It needs a sync that stalls for over 600 ms, two members away and one old disk. With a fast disk Ratis already knows of the commit, and refuses the cut.

**Our mistake.** A member also knows of commits that it did not help with. And one member's comparison of two logs proves little: a leader holds every committed entry because a *majority* has compared.
`Inbox` may note a bare index only because no leader ever replaces that entry.

**Signs that we passed over.**

- Ratis takes entries only from a leader, so the borrower had to name itself as one, and turned a real leader of that term away until its next election.
  In one cold start a new leader lost its term just as four members borrowed, probably for that reason. We added a check of the term.
- `OldDisksTest.membersThatHaveSeenALongerLogElectNoShorterOne` passed only with borrowing forbidden. It is now as it was before.

The reviewer suggested that a member borrow nothing while a noted commit waits for its sync. We did not try that. It would close this hole,
and leave us with a rule of consensus of our own, whose only proof had just failed.

## Passing votes on, which won

**Fix.** A candidate that has had no leader for a second sends each request for a vote directly, and also through every other member (`VoteDetour`). The first vote that comes back is the answer.
So one of the four wins, and as a real leader it sends its entries or its trim point to the member in the middle. It can commit nothing, and soon loses the lead. Now the member in the middle has the most advanced log, and wins.

A member passes a request on only while its own log is behind the candidate's, or the four could go on electing each other. It must also have passed its guard, since until then it takes no leader's entries.

**Why it is safe.** Requests and votes pass unchanged, and each names its candidate and its voter. The voter's guard and Ratis judge a request as if it had come directly.
Raft already allows a network to delay a message or deliver it twice. No code that writes or commits an entry has changed, so a wrong choice of route can cost only time.

| Option | Why not |
| --- | --- |
| The leader syncs before it sends | Two syncs in a row for every transfer, and no cure for a follower that lagged or a bad disk |
| Pass entries on too | A second path for all of the log's traffic. For that reason we first rejected passing anything on, and missed that votes are enough |
| Elect first, and let the winner fetch the longest log | Ratis's election and its start of a term would both have to change |
| Leave it as a known issue | Nothing is saved until the cut heals |

**Tests.** `OnlyReachableMemberTest` has six ways to be behind. Without the detour each waits out its 30 s.
`StaleLogTest` is the counter-example. With `Borrower` its slow disk reads `never saved`.

**Cost.** None while there is a leader, or in the first second without one. After that a round of an election has 16 requests in place of 4, and up to 12 are passed on. The cure takes one more term.
If the only holder of an entry can answer calls but make none, the others wait until it can. Borrowing went on there.

## A member that never stands

With borrowing, a restart with an old or empty disk served within a second. But the tester's plain restarts still hung, at the third, and nothing had been borrowed.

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

On five real nodes behind the tester's firewall, from the restarted node's first HTTP answer to the next saved transfer. The machine was shared and its load varied, so the rows do not rank the two cures by speed.

| With `PreVote` and | After a kill | With an old or empty disk |
| --- | --- | --- |
| Nothing else | At most 0.5 s, in 12 | The first saved nothing for 20 s, until the cut was healed |
| Borrowing | At most 0.5 s, in 36. None needed to borrow | 0.7, 0.6 and 1.0 s |
| Borrowing with the check of the term, on a far busier machine | At most 1.6 s, in 12 | 1.1, 0.4 and 1.4 s |
| Passing votes on | At most 1.1 s, in 12 | Old: 0.3, 0.4, 0.8 and 0.9 s. Empty: 0.4 and 0.2 s |

The candidates' second of waiting passes while the node starts, so it is not in these figures.
