# An analyst's old case left her own queue

**Found by** a developer (a model), who read the other scans after [closed alerts had hidden open cases](closed-alerts-hid-open-cases.md).

**How it showed.** In a test, a case that was taken before 245,000 later closings was in no answer of `view=mine`, however often it was asked.

**Cause.** The view walks all takings and closings, newest first, and gives up after 240,000. It remembered nothing, so each query also cost that much on an old cluster.

**Fix.** Each shard remembers the runs of actions whose cases nobody had. Taking a case lists it anew in front, so a run never has to be cut, and all analysts share the runs.

**Test.** `QueuesTest.anAnalystsOldCaseIsReachedBehindAnyNumberOfLaterActions`, which failed first.

**Cost.** At most 2,048 runs for each shard. After a start the first queries are still incomplete, and say so.
