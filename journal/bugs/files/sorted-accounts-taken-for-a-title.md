# Accounts above their header were skipped as a title

**Found by** an independent tester (a model) of files. After `sort -u`, 40 of 45 accounts stood above the header. They were skipped, with exit status 0.

**Cause.** A row was told from a title by its amount, flag or kind. Accounts have none, and nor has a file whose flag `--column` gives.

**Fix.** There, `Layout` takes a line for a row if it has the header's number of cells, and a country or a first column of at least half digits. One such line makes the file refused.

**Test.** `ImporterTest.refusesAccountsThatWereSortedAboveTheirHeader`.

**Cost.** A title of that shape, such as a date above a single column, needs `--header-line`. Rows of words alone, with no country, still look like a title, and get only its note.
