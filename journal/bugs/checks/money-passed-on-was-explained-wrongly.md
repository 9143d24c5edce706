# Money that was passed on was explained with wrong sums and a wrong shape

**Found by** an independent tester (a model) of the checks, and by testers of the console. A loan that was paid back and spent "went to a high-risk country", in a cluster with none.
An account "received 3,200" and "passed 5,100 on". And "more than the account had received before, within 90 days" was said of one that had ten times as much the day before. The decisions were right.

**Cause.** An alert cites its span together with the transfers of a relay or a gathering, and those can touch the same account. The explanation added up all that did, and guessed the shape from what was left.
Its sentence also left out that the last `pass_window` does not count as earlier income.

**Options.**

| Option | Why not |
| --- | --- |
| Run the check's search for spans again, over the cited transfers | They are only some of the parts, so a span that failed in the check can pass here. It would be a better guess, and still a guess |
| Store which cited transfers are in the span | The sums would go wrong once a retention forgets one of them |
| Store the sums and the shape | Chosen |

**Fix.** The check records a `Passage` in its evidence: the span's start, both sums, the numbers of payers and payees, and the shape. The sentences only print it, and name both ends of the earlier time.

**Tests.** `ConsolePassingIT.aLoanThatIsPaidBackAndSpentIsARelayOfWhatCameBack` and `aGatheringsEarlierPaymentIsNotCountedAsPassedOn`. `EvidenceInTheLogTest` shows that a log of format 6 does not get it.

**Cost.** About 25 bytes for each such alert, and a pass over at most 64 parts when one is found. It needs format 7. An earlier alert's sentence names no shape, and sums only if all that it cites must be its span.
At first it named no sums at all. The stored cluster of 0.4.0 has a true summary, which showed that this threw away too much.
