# A title was taken for the header, and `high-risk.csv` was skipped

**Found by** an independent tester (a model) of files. Under the title `Account,(All)`, the true header of `accounts.csv` was saved as an account and every customer was dropped, with exit status 0.
A header that was repeated in joined files became an account too. A data set's `high-risk.csv` was passed over without a word.

**Cause.** The first line with all required columns won, and that file requires one. Files were looked for under their exact names alone.

**Fix.** A later line wins if it names more columns, or as many after a blank line. Without that blank line, a row such as `A1,account` under `account,type` would win.
A repeat of the header is skipped, and another table's header stops the reading. File names are compared like column names, and other CSV files are named.

**Test.** `RecordsTest.neitherATitleNorASecondHeaderIsTakenForWhatItIsNot`, and `ImporterTest.readsAFileWhoseNameIsSpeltAnotherWayAndNamesThoseThatItDoesNotRead`.

**Cost.** The first 51 lines are always read. An account that is called as its column is, `account`, cannot be imported.

**The fix dropped rows.** An independent tester (a model) of these fixes joined two exports, the second with one more column. The first one's 40 rows passed for a title, with exit status 0.
The later line won without a look at what lay between. Now it wins only if it comes next, or the earlier line is a pivot table's `(All)`. Otherwise the first table is read, and reading stops at the second, by line.
As at any stop, `import` does not send the unfinished chunk, and names the line from which nothing is loaded: here all 50 rows, with exit status 1. `submit` decides the first 40.
Any other title of several lines whose first names every required column cannot be told from a table, so it ends in that error. Test: `RecordsTest.aTableWithRowsIsNoTitleOfTheNext`.

The same tester suspected that `_flags.csv` was loaded as `flags.csv`, and it was. A name must now start and end with a letter; the test of file names has that case.

[One rule](a-second-table-read-by-the-first-header.md) has since replaced these guesses.
