# An export ended for good under a retention

**Found by** an independent tester (a model) of the connectors.

**How it showed.** Once a retention had forgotten any record, and no outcome was kept, an export wrote one page and exited with "outcomes that this cluster never made". So did each restart, a new schema, and an export that had worked before the upgrade to 0.2.0.

**Cause.** An empty feed of outcomes begins at the retention's cutoff, so that a later gap gets 410. The next request took any cursor above 0 for an item's position, and looked for that item. The tests ran only one round.

**Fix.** `Source` compares an item only if the target has one. Stored bookmarks need no change.

**Test.** `ExporterTest.oneThatBeginsUnderARetentionWithNoOutcomeKeptGoesOn`, which failed before.

**Cost.** None.
