# An import undid changes that were made meanwhile

**Found by** a reading of the code, after independent testers (models) had broken [three](a-changed-file-undid-later-changes.md) [earlier](a-resumed-import-set-things-back.md) [patches](a-stopped-import-undid-the-next.md).
A flag or row that was acknowledged while `import` ran, or before a broken one was resumed, was overwritten by a row that was yet to be saved.
And a row that a resumed run had named was counted as saved by the next, with exit status 0.

**Cause.** The cluster knew which chunks it had, but not when. So the command guessed whether a newer version was its own or somebody else's.

**Fix.** A run first begins all of its files of reference data. The ledger keeps that position, and the stretches of positions that are the file's own (`ImportTrails`).
A node reads the shards for each chunk, and leaves out the rows whose thing has a version above the beginning and outside those stretches.
The chunk's proviso starts at that read, so the ledger turns it away if a change slips in between. The same question is asked before each run, and names the same rows each time.
`LastRows`, the second digest for fresh rows and the exception for things with several rows are gone.

| Option, weighed and not built | Why not |
| --- | --- |
| Only the position, with each thing's last row sent alone | The command would hold every thing that has several rows, or seems to by its hash |
| The ledger keeps a hash of each change since the beginning | An import that is never resumed would make it grow without end |
| The ledger keeps the rows that were left out | They follow from the shards' versions, and `--overwrite` would have to take them back |
| Begin each file in its turn | `flags.csv` may come hours after the start, and a run that broke in `accounts.csv` would not have begun it |
| Keep the stretches for good | A nightly import beside steady changes would fill the 16 MiB for files in months. Once all chunks are saved, a row that has no version is known to be left out |

**Test.** `ImportsBesideChangesTest` in the simulator, and `CommandsIT.aResumedImportUndoesNoChangeThatWasMadeMeanwhile` on real nodes. In `ImporterTest`, two expected failures pass.
`anAccountsLastRowSaysWhetherTheFileWouldSetItBack` again demands every row, in order.
On real nodes, a client changed accounts and flags while 510,000 rows loaded. Before, 11 of 17 accounts lost a change, with exit status 0. Afterwards none of 32 did, and a second run refused as many rows as the first.

**Cost.** Each chunk of reference data waits for a barrier and a read of each row, and each such file is hashed twice.
On five nodes that shared six cores of an overloaded machine, in one run each, 500,000 new accounts took 13.0 s against 10.3 s before, and a repeated run 13.6 s against 5.6 s.
The repeated run now compares every row. With four questions to the shards in place of one it took 17.3 s.
There are two new kinds of event, and 128 bytes in the ledger for each file. History and live transfers pay nothing.
Where an earlier release began a file is unknown, so its remaining rows replace nothing without `--overwrite`. `generate` begins no file, and its rows have no condition.

**A remaining row of an earlier release's import was dropped unsaid.** An independent tester (a model) of files resumed such an import, whose last flag the cluster had once had. It was counted as saved, with exit status 0.
With no known beginning, any version in the past passed for this import's own. The remaining chunks now go under a digest of their own, so that every run knows which they are, and each of their last rows that is not in force is named.
Naming all such rows of the file was weighed and not built: a finished import would then fail on each later change. `GET /v1/imports/{digest}` gives `began`, whose lack marks an earlier release's file.
The cost is one more reading of such a file, and that a remaining row which was saved and changed later is named too. Test: `ImporterTest.aRemainingRowOfAnEarlierReleasesImportIsNamedInEveryRunThoughTheClusterOnceHadIt`.

**`--overwrite` saved a superseded row.** The same tester had a run leave out a whole chunk, and an account's last row in another. `--overwrite` saved that chunk, and then took its own write for somebody else's and refused the last row.
When it overwrites a known file, each row of a stale thing is now sent as its last. Leaving the earlier ones out would leave the chunk unsaved, for a later run to save. The cost is one more comparison of such a file.
Test: `ImporterTest.overwritingEndsWithTheLastRowThoughAnEarlierRunLeftOutAWholeChunk`.
