# Under a retention, a reused id took resolutions out of their feed

**Found by** an independent tester (a model) of the operator's tools, on five real nodes with no fault.

**How it showed.** `T1` was released and forgotten. A new `T1` was rejected. The feed then had only the rejection, and once that
transfer was forgotten too, only the release.

**Cause.** The feed listed an action if it was the first resolution of whichever transfer had the id at the time of reading.

**Fix.** A resolution stores its transfer's position, in a number of `Action` that only closings used, so no format changes. The
first for that position counts, whoever has the id later, and the feed shows it as `transfer_position`. The manual's query for
waiting transfers joined by id alone, and now goes by positions too.

**Test.** `RetentionTest.theFeedKeepsTheFirstResolutionOfEachTransferThatHadAnId`.

**Cost.** A few bytes for each resolution.

**Older resolutions.** One that an older release saved names no transfer. The first for an id always stays in the feed, but a later one left it with its
transfer. Now a start records beside each which kept transfer has its id, and so does a replay of the old log (`UnnamedResolutions`). The action itself stays as it is, since
an item of the feed must not change. `allResolutionsThatNameNoTransferStayInTheFeed` shows it. On five real nodes, `fd837d6` released a `T1`, forgot it, and rejected a second. After the upgrade,
and after the second was forgotten too, all five listed both. Without this, all five lost the second.

An independent tester (a model) of the clients had found that this also ended an export for good, if the lost resolution was the last that its target had. That tester's run now exits 0 with all rows.

That costs nothing in a cluster that has never forgotten a record. In another, the first start after the upgrade reads the older resolutions whose transfers are still kept.
At first every start did. A copy that restarted after the first forgetting then recorded resolutions from before it, which need no record, and so differed from the others. `GradedPolicyTest` found that. A backup that holds such a record needs this release.

**What cannot be closed.** If a later transfer was forgotten before the upgrade, the older release had dropped its resolution from the feed already. Two histories then leave the same
facts: a rejection that lost a race for the first transfer, and one of a second transfer. Their dates come from different nodes' clocks, and listing a loser could pay what was rejected. So it stays out.
If that transfer was forgotten after one copy's last checkpoint and before another's, only the first copy lists it.
