# A file's time in the repeated hour was guessed

**Found by** an independent reviewer (a model) of the documents, by reading.

**How it showed.** In a test, `2026-10-25 02:30` in Berlin was taken as the earlier of its two instants. A leg of the later hour can then stand before the one that it follows.

**Cause.** Java's rules give the earlier offset unless they are asked for all.

**Fix.** `import` and `submit` refuse such a CSV row until its time has an offset.

**Test.** `MeaningsTest.aTimeThatItsZoneHadTwiceNeedsAnOffset`, which failed before.

**Cost.** In a cluster whose zone is a region, a CSV's local times are parsed twice. We did not time that.

## Live payments

JSON and pacs.008 kept the earlier instant, so every payment of the second hour was dated an hour early. Refusing would reject all of such a bank's payments for two hours a year, against what 0.2.0's manual promises.
We had turned down the node's clock, since a resend could then differ from its first copy. That was no obstacle: a resend can match either instant.

**Fix.** From format 5, `Inferences` takes the later instant if the payment comes within 10 minutes of it.

**Tests.** `InferencesTest.aTimeInTheRepeatedHourIsTheLaterInstantOnlyIfItComesThen`, which failed before, and `itsResendMatchesWheneverItComes`.

**Cost.** In a cluster whose zone is a region, a live time is parsed twice. We did not time that. A payment of the first hour that first comes 50 to 70 minutes late is now dated an hour late.

**What cannot be told.** A backlog that comes the next day has the same bytes for both hours. It gets the earlier instant, as the manual says.

`InferencesTest.aLateOneKeepsItsHour` shows what is left, and is expected to fail.
