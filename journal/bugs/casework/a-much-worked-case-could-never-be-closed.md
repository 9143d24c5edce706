# A case with 1,000 actions could never be closed

**Found by** an independent tester (a model) of storage, on real nodes.

**How it showed.** After 500 rounds of taking and closing, a payee's case took no action at all. From 200 on it took no note.

**Cause.** A history is read whole, and the limits that bounded it counted all of a subject's past.

**Fix.** The reader bounds it: beyond the last 500 actions, it drops closings that were undone, and keeps 500 of each other kind. Only notes have a limit, of 200 since the last closing or change of a flag.

**Test.** `WarningSearchTest.aCaseThatIsWorkedForYearsKeepsWhatStillStands` and `WarningsIT.aCaseTakesActionsAndNotesHoweverLongItsPast`.

**Cost.** A very old case's file lacks its settled past, which the feed of changes has. The shard still scans all of it.
