# A refused row decided how a whole file was read

**Found by** an independent tester (a model) of files. A typo `05/33/2026`, or the sentinel `12/31/9999`, made a day-first file month-first. A row in dollars made `10.000` euros ten. Only that row was named, and the others were saved wrongly for good.

**Cause.** Every row with the right number of cells served as a hint.

**Fix.** `Spelling` settles a convention only once a valid row has shown it. A row counts as valid if the parser takes it under some mark and order, since its other cell may read both ways.
A refused row still casts doubt. Ignoring it would take rows that earlier runs refused, and those runs' chunks would hide them.

**Test.** `OtherReadingTest.aRefusedRowSettlesNoDate` and `aRefusedRowSettlesNoAmount`.

**Cost.** Such a file needs `--date-order` or `--decimal-mark`. A row that only the cluster refuses, for its id, still serves as a hint.

**Open.** An independent tester (a model) of this fix put `1,234` and `05/13/2026` in one row, below a row with `12,50`. That row is refused for its third decimal, yet it settles the dates, since it is valid under the other mark.
A cure must settle the mark first, and the mark may itself rest on a row whose date is in doubt. It was not tried. `OtherReadingTest.norDoesOneThatIsRefusedByTheMarkOfTheOthers` is expected to fail.
