# A ring that takes 0.1 s alone waited over 40 s behind its bank's hard searches

**Found by** an independent tester (a model) who checked a record against the promises. Beside 100 hopeless searches a second, 15 of 16 ring alerts of the same bank took over 5 s, and 13 had not come after 40.

| Cause | Fix |
| --- | --- |
| A search's allowance falls to 2,048 units as its sender has more under way. A cheap one then queued, first in and first out, behind searches of 262,144 units | The first level allows 65,536 units, which is what a search may do alone. It goes first, and the sender's larger searches rest while any waits there |
| The prover took 16 parts in 17 of the time, and no search stepped while it waited for an answer. It began again for each search, though one payment back dooms every try | Cheap searches never wait for it. It gets as much as they do, and an eighth of that once a try has failed |
| The quota counted 1,024 searches, or 64 old ones | Also the time that the first level's queue would take, by what its last leases took: 2.5 s |
| Takeover ran each search twice: 833 searches for 435 timeouts | A status names the positions of its hard searches. Only a node with fewer than eight of that sender's takes one of those over, so a lost or stuck one is still rescued |

## What was tried

Each row is the tester's case on five real nodes with six cores, on a machine that others kept overloaded. Noise is large, and most rows are one run.

| Levels and quota | Hopeless payments let in, of 500 | Ring alerts over 5 s | Slowest |
| --- | --- | --- | --- |
| Before | 419, 350 | 15 of 16, 10 of 13 | Over 40 s |
| A level of 65,536 after that of 16,384, and at most 24 searches in it | 96 (of 620) | 2 of 5 | 19.9 s |
| The same, and a prover that has failed gets only half | 80 | 0 of 3 | 1.4 s |
| At most 2.5 million units in it, by what the last searches took | 310, 431 | 9 of 14, 10 of 17 | Over 40 s, 36 s |
| One cheap level, and 2.5 s by the leases that have ended | 385 | 13 of 16 | Over 40 s |
| The same, by the oldest lease until one has ended, and no waiting for the prover | 92, 89 | 0 of 5, 0 of 3 | 3.5 s, 1.3 s |
| The same, once the queue has stood for 0.6 s | 96 | 1 of 5 | 6.5 s |

The count of 24 had to go: an independent tester (a model) of this fix got a bank refused with one request of 60 searches that took a second together.
The first leases of such a request are slow, so it was refused again in one run, and a queue must now stand for 0.6 s first.

**Wrong guesses.** I took a unit to cost half a microsecond, as the pace does. A trace showed that a lease is bound by its round trips, and took 0.4 to 0.8 s there. So only measured time can say when 5 s are at risk.
The trace also showed that with two cheap levels the second never stepped while the first had a queue, so it measured nothing. And in the unit test, a search's last cheap step was paid to the prover at the rate of the level that it had just moved to.

**Tests.** `HardSearchesTest.aRingThatIsCheapToFindWaitsForNoSearchThatHasProvedLarge` and `aSenderIsOverItsQuotaBeforeItsCheapRingsWouldWaitTooLong`.
The stories `nodesThatAreBusyWithASendersHardSearchesDoNotRunEachOthersAgain` and `oneRequestOfSearchesThatTakeASecondTogetherPutsNobodyOverAQuota` were not run on the old code.

**Cost.** A bank with a flood of hard searches is refused much sooner. A search of under 16,384 units now queues with those of 65,536. A status carries up to 4,096 positions for each sender with hard searches.
A ring that needs more than 65,536 units still waits for the large searches ahead of it.

## Behind a burst that no refusal could stop

**Mended in part.** By the time it proves hard, a search knows how many edges its open trails have left. While a sender is refused, every other cheap lease now goes to the search with the least of that, by powers of two.
The rest go to the oldest, so a ring that only looks large waits at most about twice as long as before. `aCheapRingAlertsInTimeBehindABurstThatNoRefusalCouldStop` failed before and passes, unchanged.
The tester's case then had 0 of 3 alerts over 5 s, the slowest at 2.6 s. That is one run, and no credit to this change: its rings look like its hopeless searches.

**Open for searches that look alike** (`aCheapRingAlertsInTimeBehindABurstOfSearchesThatLookAlike`, expected to fail). No order mends that. Let N searches differ in nothing until each has done c units.
Whichever one an order brings that far last may be the ring, so its alert can take N times c. A node does 10 million units in 5 s, which is 150 searches of 65,536.

| Considered | Why not |
| --- | --- |
| Newest first, or from both ends | It passes both tests, whose ring comes last, and makes as many other rings late |
| A level of 32,768 units before the cheap one | It moves the limit from 150 searches to 300 for some rings, and repeats work for all others |
| A cap of 150 unchecked transfers for each sender and node | Only that bounds N, since a search is not known to be hard before its transfer is saved. But a bank that sends 2,000 plain transfers a second to a node would be refused at every pause of 75 ms |

None of these three was built.

### Tried: short trials

While the sender was refused, half of the cheap level's work went to trials of 16,384 units, one for each waiting search. One that used its trial up went back to its place. The table has the work done when the ring was found, of which 10 million units is 5 s:

| The ring | As it is | With trials |
| --- | ---: | ---: |
| Takes 10,634 units, and comes last behind 200, as in the test | 14.1 million | 6.2 million |
| The same behind 600 | Over 22 million | 17.0 million |
| Needs more than a trial, and comes in the middle of 200 | 7.9 million | 13.5 million |

That would meet the test's limit, and make a ring late that is in time today. We took it out.

## Behind a burst from the same accounts

**Mended.** The argument above holds only if the searches differ in nothing. But a burst often shares a payer or a payee, and its first searches show what the rest will cost.
In the choice by looks, an account now counts against a search if another from there looked no larger, and has outgrown the cheap level. The oldest still get every other lease, and no work is repeated.
`aCheapRingAlertsInTimeBehindABurstOfSearchesThatLookAlike` passes, unchanged. It was not run on real processes.

**Cost.** A ring that shares an account with such a search, and looks as large, can wait twice as long. Each such choice passes over the sender's searches once more.

**Open** if no account comes twice, or if the ring has the burst's own. `aCheapRingAlertsInTimeBehindSuchABurstBetweenEverNewAccounts` is expected to fail.
