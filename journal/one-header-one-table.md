# Five ways to lose a row untold, and which have a rule

**Problem.** Five tests of files were marked as known bugs. Earlier cures had each added a threshold, such as "an account with two digits in a row". We asked of each whether an exact rule exists.

| Case | Result |
| --- | --- |
| `country,source IR,FATF`: a row on the header's line | Gone with the [closed header](closed-columns.md): these are two unknown columns. The guesses at values among a header's names were deleted. With `--ignore-other-columns` such a file loads no row, as its user has asked |
| Rows in UTF-8 appended to UTF-16 | A rule. Appended text is always at the end, and leaves the file without a line end of UTF-16. So a file is refused if its last characters spell a line end and a row's separators. `上本町` does, but ending the line cures that. The old test looked at every row of every file, UTF-8 too, and needed digits |
| `T1,A,B,5,"Rent` above `C,D,7,TV 55"` | The same bytes are a valid note of two lines. The manual says that it is one |
| `Asiakas,Tili` below `BEA,bea` | The same bytes are an account. The manual says that it is one. The list of words for "account" in nine languages went too |
| `Subject,Mules` and `From,Police` above a header | The same bytes are a table that lacks a column. The file stops, and the message has the option. Nothing is lost untold |

## What we did not build

- **Refuse every cell whose later line holds a separator.** It is exact, and would delete most of `Records`. But `"12 High St\nFlat 2, Leeds"` is an ordinary address, and every such export would need a second option.
- **Refuse a record if any later line is a sound row by itself.** In `T1,"Invoices\n1001,1002",A,B,5` the second line is one. It would also recount the chunks of stored dialects.
- **Delete the rules for a second table of accounts.** A closed header says nothing of line 3,000, and `Kunde,Konto` between numbered accounts would again swap two columns without a word.

Tests: `RecordsTest`, `UnseenLineEndsTest`.
