# Emptied nodes began a new history (mended)

**Found by** an independent tester (a model) of the log, on real nodes, after a reader of the journal (a model) had pointed to it.

**How it shows.** The cluster's folder is read-only, as in containers. Within a day of `init`, all five nodes start with empty volumes. They become ready, all 36 saved transfers get 404, and `audit` passes. Three empty volumes once lost 33.

**Cause.** A founding marker that could not be deleted counted for a day. And the guard believed a marker even beside nodes that held the log.

**Fix.** [A read-only marker counts for nothing](../../founding-once.md), and no marker excuses an empty disk once the log has begun.

**Cost.** One more step at the first start under read-only settings. The tester's script had to be given that step.

**Tests.** `HardenedHostIT`, and `GuardRuleTest.markersThatWerePutBackExcuseNoEmptyDiskOnceTheLogHasBegun`.
