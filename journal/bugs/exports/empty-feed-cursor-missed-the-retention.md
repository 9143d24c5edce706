# A cursor from an empty feed never got 410

**Found by** an independent tester (a model) of the operator's tools, on five real nodes.

**How it showed.** A reader saw an empty feed of alerts and stayed away. Twenty alerts came and were forgotten. It then got the two
later ones, with no sign of the gap. An exporter that was set up before the first transfer would have skipped them likewise.

**Cause.** An empty feed gave the cursor `0`, which also means "from the oldest that is kept". The exporter stored no cursor at all
before a feed's first item.

**Fix.** An empty feed gives `00`, which gets 410 once anything is forgotten. A 410 for `0` itself would have been plainer, but programs
begin with `after=0`, and would have failed on every cluster with a retention. The exporter stores where each feed began.

**Tests.** `RetentionTest.theCursorOfAnEmptyFeedHasMissedWhatIsForgottenSinceAndCasesCanBeHeldToACursorOfAlerts`, and
`ExporterTest.oneThatHasSeenOnlyEmptyFeedsIsToldWhatItMissed`.

**Cost.** None. A reader that still holds a `0` from an older release, or turns cursors into numbers, is not told.
