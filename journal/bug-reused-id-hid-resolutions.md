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

**Not closed.** A resolution that an older release saved names no transfer. The first for an id now always stays in the feed. A later
one is listed while its transfer is kept. After that, nothing stored tells it from one that lost a race for the first transfer, and
listing a loser could pay what was rejected. `allResolutionsThatNameNoTransferStayInTheFeed` shows it, as a known bug.
