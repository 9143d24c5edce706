# A second table was read by the first one's header

**Found by** an independent tester (a model) of the fixes to files. Below `account,customer,branch` stood a second table, `customer,account,region`. Its customers were saved as accounts,
with exit status 0, and payees near a mule were approved. So it went with `account,bank`, 60 rows, a blank line and `customer,account`. A first table that lacked a column was skipped as a title.

**Cause.** Three guesses had piled up, each for one earlier case: the first column's name in its place, the same names in another order, and a rival header among the first 51 lines.

**Fix.** `Layout` asks one question of every line, above the header and below: does it name enough columns to start a table? If so, reading stops with the line and the way out,
which is `--header-line`. The three guesses are gone. A line with an amount, flag, kind or country is a row unless it names every required column. A skipped title is named on standard error.

| Option | Why not |
| --- | --- |
| Read each table by its own header | It would guess that `A1,account` under `account,type` is a header, and lose that row |
| Go on taking that line for a row | It has the shape of the header `note,account` |
| Refuse every title that names one column | Statements start with lines such as `Currency,EUR` |
| Know a pivot table's filter in every language | `(All)` and `(Multiple Items)` are known. Any other ends in the message |

**Test.** `RecordsTest`: `stopsAtAnotherTableHoweverFarDownItStarts`, `stopsAtAnotherTableInAnyKindOfFile`, `aTableThatLacksAColumnIsNoTitleOfTheNext` and `aHeaderInDoubtIsNamedUntilTheUserSaysWhichItIs`.
The last replaces a case which demanded that `A,account` be read as a row without the option.

**Cost.** A file with a row such as `A1,account` needs the option. Each cell is compared with the columns' names, as far as the first letter that differs.
A second header that names no column has the bytes of a row of `accounts.csv`, and no rule can tell them apart. `ImporterTest.savesNoAccountsOfASecondTableWhoseHeaderNamesNoColumn` is expected to fail.

**Later.** An independent tester (a model) of files and upgrades put `subject,flag` below the accounts, and each mule got the customer `mule`. `Layout` knew only the names of the file's own kind.
It now also stops at the whole header of identifiers, flags or transfers. Test: `ImporterTest.stopsAtTheHeaderOfAnotherKindOfFile`.
