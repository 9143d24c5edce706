# A file's time in the repeated hour was guessed

**Found by** an independent reviewer (a model) of the documents, by reading.

**How it showed.** In a test, `2026-10-25 02:30` in Berlin was taken as the earlier of its two instants. A leg of the later hour can then stand before the one that it follows.

**Cause.** Java's rules give the earlier offset unless they are asked for all.

**Fix.** `import` and `submit` refuse such a CSV row until its time has an offset.

**Test.** `MeaningsTest.aTimeThatItsZoneHadTwiceNeedsAnOffset`, which failed before.

**Cost.** In a cluster whose zone is a region, a CSV's local times are parsed twice. We did not time that.

**Not changed.** JSON and pacs.008 keep the earlier instant, as the API's page promises. The message cannot tell which is meant. Going by a node's clock would let a resend differ from its first copy, and refusing would reject all of such a bank's live payments for two hours a year.
