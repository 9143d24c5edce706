# Two lone quotes swallowed the rows between them

**Found by** an independent tester (a model) of files. In a tab-separated export of 1,000 transfers, row 100's unused memo began with a quote and row 900's ended with one.
`import` said "200 rows saved, 0 refused" and exited 0, and a ring was approved. `submit` never checked 800 transfers.

**Cause.** Those bytes are valid CSV: one cell of 801 lines. A stray quote was noticed only when the tokeniser failed.

**Fix.** `Records` splits a record of several lines as if its quotes were text, and counts the lines that look like rows, by the column that is least like prose: an amount, a flag, a kind.
A true note gives one at most. With more than ten, the first line is refused and the others are read. With two to ten, every line is refused and `--quotes` settles it.

| Option | Why not |
| --- | --- |
| Suspect any inner line with the header's number of cells | `"12 High St` and `Flat 2,Leeds,UK"` is a true address in a file of three columns. And a swallowed row with a comma too many would still vanish |
| Always read the inner lines as rows | A payer could write a transfer into a note, and a correctly quoted export would load it |
| No quoting for tabs and bars | Spreadsheets do quote in tab-separated files |

**Test.** `RecordsTest`, and `ImporterTest.savesTheRowsThatLoneQuotesHidFromAnEarlierRelease`.

**Cost.** A valid file whose note imitates a row needs `--quotes csv`. One whose note imitates ten rows or more is misread without it, with exit status 1.

**The fix refused a true address.** An independent tester (a model) of these fixes put the address above into `accounts.csv`, which has no telling column, and the row was refused.
Words such as `Flat 2` are now no account if the record's own account has no space. Test: `RecordsTest.aLineOfAnAddressIsNoAccountUnlessTheAccountsHaveSpacesToo`.
The price: where lone quotes enclose only accounts that are such words, below one that is not, they are read as the one cell that CSV says they are.
A second line such as `Leeds,LS1,UK` has just the bytes of a row, and still needs `--quotes csv` (`anAddressWithTheShapeOfARowIsOneCell`, expected to fail). Trusting it would lose rows in silence again.

**The guess about words is gone.** It swallowed `Acme Ltd` in silence, to spare an address one option. Now both addresses are refused with the cause and `--quotes csv`, since their bytes are also those of two rows.
Tests: `RecordsTest.loneQuotesSwallowNoAccountThatReadsAsWords`, and `anAddressWithTheShapeOfARowIsNamedUntilTheUserSaysThatItIsOneCell`, which replaces the two tests above.

**Files that quote every cell pass again.** An independent reviewer (a model) noted that valid files needed the option. A row whose first cell has quotes of its own comes from a writer that quotes, so it is trusted.
Test: `RecordsTest.suchAnAddressIsOneCellIfItsWriterQuotesTheFirstCellToo`. Evidence from other rows was weighed and not built: two exports that were joined may come from two writers.

**That exception is undone.** An independent tester (a model) of files used a writer that puts quotes around a cell with a comma and escapes nothing. 800 of 1,000 flags were swallowed, with exit status 0.
Quotes around the first cell prove nothing about the others. Such an address needs `--quotes csv` again. `RecordsTest.loneQuotesSwallowNoRowThoughTheFirstCellHasQuotesOfItsOwn` replaces the test above.
