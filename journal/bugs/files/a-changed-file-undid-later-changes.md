# A changed file undid later changes

**Found by** a reading of the manual. An analyst cleared a flag. The next day's `flags.csv` had one more row, and set that flag again, with exit status 0.
So it went with an account's row, an identifier and a country. A stale `remove` would likewise clear a mule that had been flagged since.

**Cause.** The cluster knows a file by its digest, so a changed file was all new.

**Fix.** The shards keep every version of reference data. Before it saves a new file, `import` asks which rows were saved before and replaced since (`StaleRows`, `RowHistory.wasReplaced`).
Where that is a thing's last row in the file, its rows are named and left out, and `--overwrite` saves them. Such a row may be left over or a new report, with the same bytes, so neither is assumed.

| Option | Why not |
| --- | --- |
| Drop the rows of the last `flags.csv` in silence | A second report of a cleared mule would be lost, and nothing keeps that file's rows |
| Know a file that has only grown, by the digest of its start | A sorted export changes in the middle |
| Let the node judge each chunk as it saves it | A file's own earlier rows would pass for later changes |
| Refuse the whole file | One stale row would hold back every new mule |

**Test.** `ImporterTest.aChangedFileBringsBackNothingThatWasRemovedUntilTheUserSaysSo`, `ReferenceDataTest.anEventWasReplacedOnlyWhileAnotherHasTakenItsPlace`, and `CommandsIT` on real nodes.
The first replaces an expected failure which demanded that a row in force be not saved twice. That harms nothing, and still happens.

**Cost.** One more pass over each new file of reference data, with a read for each row. On five nodes that shared six busy cores, 500,000 accounts took 9.9 and 8.6 s, against 7.5 and 6.5 s with `--overwrite`, which skips it.
History pays nothing. An account that truly returns to an earlier row needs the option. Changes made after the import began needed [a cure of their own](an-import-undid-changes-made-meanwhile.md).
