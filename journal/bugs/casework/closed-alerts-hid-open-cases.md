# Closed alerts hid the open cases from the queues

**Found by** an independent tester (a model) of aging. After 3,000 cases with 450,000 alerts had been closed, `largest` and `oldest` listed 0 to 2 of 50 open ones, however often they were asked.

**Cause.** The indexes hold every alert. Each query began at the start, stepped over the closed ones, and gave up after about 240,000.

**Fix.** Each copy remembers the stretches of an index that hold only closed alerts, as it did for resolved timeouts. Unlike those, they can become untrue. So before each scan they are cut at the new alerts,
and at the open alerts of each case that the writer has reported as changed. A closed alert of a case that the scan has met already counts as a tenth of a step.

A stored index of open cases would need no warming. But facts are never rewritten, and it would need a new format and a rewrite of old data.

**Still open.** The memory is lost at a start, when the node's shards change, and after 10,000 changes on a shard that no query has asked. Each query then gets further than the last, but it may take several.
[A huge open case](a-huge-case-hid-later-ones.md) was mended later. `mine` still walks over all worked cases. Each such answer has `"complete": false`.

**Tests.** `QueuesTest.closedAlertsAreWalkedOverOnlyOnce`. `whatIsRememberedAsClosedHidesNothingThatIsOpenedLater` holds the queues to those of a copy with no memory, and `OpenedCasesTest` has the writer's part.
