# A file's time in the repeated hour was guessed

**Found by** an independent reviewer (a model) of the documents, by reading.

**How it showed.** In a test, `2026-10-25 02:30` in Berlin was taken as the earlier of its two instants. A leg of the later hour can then stand before the one that it follows.

**Cause.** Java's rules give the earlier offset unless they are asked for all.

**Fix.** `import` and `submit` refuse such a CSV row until its time has an offset.

**Test.** `MeaningsTest.aTimeThatItsZoneHadTwiceNeedsAnOffset`, which failed before.

**Cost.** In a cluster whose zone is a region, a CSV's local times are parsed twice. We did not time that.

## Live payments

JSON and pacs.008 keep the earlier instant, as 0.2.0's manual promises. So a payment of the second hour that has no offset is dated an hour early, and a ring across the change of clocks can be missed.
Refusing would reject all of such a bank's payments for two hours a year.

**What failed.** For a while a node took the later instant if the payment came within 10 minutes of it. A reviewer (a model) saw that this narrowed the promise, and we undid it.
It dated a payment of the first hour an hour late if that came 50 to 70 minutes late. That leg then stood after those that followed it, which hid a ring that 0.2.0 found.
The saved time also depended on one node's wall clock.

**Tests.** `InferencesTest.aTimeInTheRepeatedHourIsTheEarlierInstantWheneverItComes` fails with that guess. `oneOfTheSecondHourKeepsItsHour` is expected to fail without it.

**What cannot be told.** A prompt payment of the second hour has the bytes and the arrival of a late one of the first. Only an offset parts them, or a search that tries both times for a leg.
