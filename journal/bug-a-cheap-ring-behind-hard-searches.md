# A ring that takes 0.1 s alone waited over 40 s behind its bank's hard searches

**Found by** an independent tester (a model) who checked a record against the promises. Beside 100 hopeless searches a second, 15 of 16 ring alerts of the same bank took over 5 s, and 13 had not come after 40.

| Cause | Fix |
| --- | --- |
| A search's allowance falls to 2,048 units as its sender has more under way. A cheap one then queued, first in and first out, behind searches of 262,144 units | A level of 65,536 units, which is what a search may do alone. A sender's lower levels go first, and its larger searches rest while any waits there |
| The prover took 16 parts in 17 of the time, and began again for each search, though one payment back dooms every try | It gets half while cheap searches step, and once a try has failed |
| The quota counted 1,024 searches, or 64 old ones | Also the work queued at the new level: their count times what the last few took, up to 2.5 million units |
| Takeover ran each search twice: 833 searches for 435 timeouts | A status names the positions of its hard searches. Only a node with fewer than eight of that sender's takes one of those over, so a lost or stuck one is still rescued |

**Wrong guesses.** The new test kept taking 14 million units where 6 were due. I blamed the larger searches' steps between the cheap ones' answers, and then the prover's free turns. Both were real, and neither moved the figure by much.
A trace showed the cause: a search's last cheap step was paid to the prover at the rate of the level that the step had just moved it to.

My first quota was a count of 24 at that level. An independent tester (a model) of these fixes then got a bank refused with one request of 60 searches that took about a second together.

**Tests.** `HardSearchesTest.aRingThatIsCheapToFindWaitsForNoSearchThatHasProvedLarge` and `aSenderIsOverItsQuotaBeforeItsCheapRingsWouldWaitTooLong`, and the story `nodesThatAreBusyWithASendersHardSearchesDoNotRunEachOthersAgain`.

**Cost.** A bank is refused sooner: on real nodes, under the first quota, 96 of its 620 hopeless payments got in, where 419 of 501 had. A large search starts afresh once more, which adds up to 65,536 units. A status carries up to 4,096 positions for each sender with hard searches.
A ring that needs more than 65,536 units still waits for the large searches ahead of it.
