# Many readers of cases at one node all failed

**Found by** an independent tester (a model) of clients and connectors, on real nodes. 32 readers of `/v1/cases?limit=10000` got no page in 64 tries, and were told that no copy of a shard had answered in time.

**Cause.** Such a page is 40 steps, and all readers' steps take turns on the query loop. All reached the limit of 8 s together, and what they had gathered was thrown away. A page of alerts has up to 10 steps, and the same flaw.

**Fix.** After 2 s (`Inquiries.timeToWrapUp`), a page that has an item ends with the step that is under way. It also ends before a large case that would be fetched by itself.
A page of decisions is one step, so it has nothing to cut short.

**Test.** `PagesTest.aBusyNodeGivesShortPagesAndStillEveryItemOnce`. In the tester's script, 40 readers now got 530 pages with 697,088 cases in 30 s, and no failure.
Of 200 readers of alerts, or of decisions, none ran out of time, though the bound on one token's large answers refused some.

**Cost.** A busy node gives shorter pages. Short pages were allowed already.
