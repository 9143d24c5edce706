# A refused row decided how a whole file was read

**Found by** an independent tester (a model) of files. A typo `05/33/2026`, or the sentinel `12/31/9999`, made a day-first file month-first. A row in dollars made `10.000` euros ten. Only that row was named, and the others were saved wrongly for good.

**Cause.** Every row with the right number of cells served as a hint.

**Fix.** `Spelling` settles a convention only once a valid row has shown it.
A refused row still casts doubt. Ignoring it would take rows that earlier runs refused, and those runs' chunks would hide them.

**Test.** `OtherReadingTest.aRefusedRowSettlesNoDate` and `aRefusedRowSettlesNoAmount`.

**Cost.** Such a file needs `--date-order` or `--decimal-mark`. A row that only the cluster refuses, for its id, still serves as a hint.

## A row that the other spelling refused

**Found by** an independent tester (a model) of this fix, who put `1,234` and `05/13/2026` in one row, below a row with `12,50`. That row was refused for its third decimal, yet it settled the dates.
The other way round, a row that was refused for `01/03/2026` settled the mark, and `10.000` was saved as ten thousand.

**Cause.** Our wrong guess was that a row may count if it is valid under some mark and order. Neither can be settled first, since two rows may each need the other's hint.

**Fix.** `Spellings` presumes all that the file shows, reads the rows so, and drops each spelling that no valid row backs. It repeats that until none is dropped.
Dropping one makes no row valid, so the result does not depend on any order, and no file needs a new digest.

An option for one spelling can now settle the other. So a repeated import asks which rows the reading without options refused, and looks those up.

**Tests.** `OtherReadingTest`: `norDoesOneThatIsRefusedByTheMarkOfTheOthers`, `aRowThatIsRefusedForOneSpellingDoesNotSettleTheOther` and `anOptionForTheDatesSavesAnAmountThatWaitedForThem`.
On five real nodes both files had a row saved before the fix and none after it. With `--date-order` their valid rows were then saved.

**Cost.** A file with a value that reads both ways gets up to three more passes. Usually it is one, which ends at the first valid row with a hint. That was not measured.
