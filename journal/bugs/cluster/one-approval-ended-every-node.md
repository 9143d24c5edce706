# One approval ended every node, at every start

**Found by** an independent tester (a model) of the log, on five real nodes. The easy way to it came with [the bound on large requests](waiting-requests-slowed-every-outcome.md), and was in no release.

**How it showed.** An analyst asked nine times to release a transfer with 200 objections, and a colleague approved the first request. All nodes ended on that entry, and again at each start.

**Cause.** An approval's batch is the release and then the answer. The release ends all requests for its transfer, oldest first, and only eight large ones are remembered. So the answer no longer found its own. With 1,001 small requests, 0.4.0 has the same hole.

**Fix.** The ledger holds on to the request that a batch answers. That changes nothing for a log that could be applied before, so it holds in every format, and a stuck cluster replays.

**Tests.** `WaitingRequestsTest.anApprovalThatEndsMoreRequestsThanAreKeptStillCounts`.

**Cost.** None.
