# A resumed import set things back

**Found by** an independent tester (a model) of files and upgrades. A growing `flags.csv` flagged a shop near its top and cleared it at its end, and had one [left-over row](a-changed-file-undid-later-changes.md).
Its import was killed and run again. The shop stayed flagged, and every further run refused both of its rows.
A reading of the code showed a second case: a flag that an analyst cleared before a broken import was resumed was set again.

**Cause.** A file with left-over rows is compared anew in each run, and the second run took the first one's earlier row for a later change. A file with none was compared only in its first run.

**Fix.** A file with left-over rows sends only each thing's last row (`LastRows`), so no run can change the next one's verdict.
Any other resumed run compares the rows that are still missing. It excepts a thing with several rows, since its own may have replaced the last one.

| Option, weighed and not built | Why not |
| --- | --- |
| Compare as of the position of the file's first chunk | The ledger keeps only the chunks' numbers, so it needs a new stored format |
| Excuse whatever has an earlier row of the file in force | An analyst's new flag looks the same, and the file's old removal would clear it |

**Test.** `ImporterTest`: `aRunThatIsCutShortAndRepeatedEndsWithEachLastRowThoughOthersAreLeftOver` and `aResumedRunSetsNoFlagAgainThatWasClearedMeanwhile`.
`anAccountsLastRowSaysWhetherTheFileWouldSetItBack` demanded that a superseded row be sent. It now demands that only the last one is.

**Cost.** A repeated run reads each file of reference data once more. With left-over rows there are up to two more passes, 32 MB, and a line number for each thing that has several rows.

**What it left open.** A change made while the import ran, or before it was resumed, could be overwritten. [The cure for that](an-import-undid-changes-made-meanwhile.md) replaced all of this fix.

**What this fix broke.** Another independent tester (a model) ran the same import a third time, and 2,000 cleared mules were flagged again, with exit 0. The resumed run had left out superseded rows too, under
the file's own digest. A chunk that held nothing else was never sent, so the third run found it missing and saved it last. Rows are now left out only under the name for a new file's fresh rows.
`ImporterTest.aRunAfterTheResumedOneSavesNoEarlierRowOverALastOne` shows it. The cure is that tester's, which also ran it on real nodes.
That third run still counted the row that the second named as saved earlier, since its chunk is saved. `aRowThatAResumedRunLeftOutIsNamedAgain` shows it, and passes since that cure.
