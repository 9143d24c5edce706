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

**Cost.** A file with a row such as `A,account` needs the option. Each cell is compared with the columns' names, as far as the first letter that differs.

**Later.** An independent tester (a model) of files and upgrades put `subject,flag` below the accounts, and each mule got the customer `mule`. `Layout` knew only the names of the file's own kind.
It now also stops at the whole header of identifiers, flags or transfers. Test: `ImporterTest.stopsAtTheHeaderOfAnotherKindOfFile`.

**A header that names no column.** `Kunde,Konto` below a blank line was read as an account, and we had called that past curing. But the blank line is evidence, and so is a lack of digits where the row above had some.
With both, reading stops. The blank line alone would refuse valid files, whose blank lines the manual says are skipped. The digits alone would refuse each file with an account such as `CASH`.
The same evidence lets `A1,account` pass again with no option, which an independent reviewer (a model) had missed: no column's name is half digits.
Tests: `ImporterTest.savesNoAccountsOfASecondTableWhoseHeaderNamesNoColumn`, and in `RecordsTest` `stopsAtWordsBelowABlankLineUntilTheUserSaysThatTheyAreARow` and `rowsThatOnlyResembleASecondTableNeedNoOption`.
The cost is that an account with no digit needs `--header-line` where it follows a blank line and an account with one.

**What is left.** One bank lists the accounts `A1`, `Kunde` and `C2`, of the customers `C1`, `Konto` and `A2`. Another pastes a second table right below its first. Their files are equal byte for byte,
so any rule misreads the second or refuses the first, and with it every account that is a word. `ImporterTest.savesNoAccountsOfSuchATableThatFollowsAtOnce` is expected to fail.

**An empty cell passed for a word.** An independent tester (a model) of files had a blank line above each row, and one row with no account. Reading stopped, since an empty cell has no digit.
An empty cell or a mark for none is now no evidence of a header. A footer below a blank line still stops the reading, as it has the bytes of a second table's title. Test: `RecordsTest.aRowWithNoAccountBelowABlankLineIsNoHeader`.

## A safe rule after all

The proof above shows that no rule is right for both files. But stopping is safe for both, since `--header-line` lets the first bank go on. `SecondTables` now stops with no blank line in two more cases:
at two words for an account, a holder, a bank or a country, and at a line with no digit between rows that have digits in the same columns.

Stopping at every account with no digit would be simpler, but would refuse `SHOP,c-shop` and `MULE,c9`. The price of the narrower rule is that `CASH,house` between numbered rows still needs the option.
A header in unknown words among accounts with no digits is still read as a row.
`ImporterTest.savesNoAccountsOfSuchATableThatFollowsAtOnce` now passes, beside `RecordsTest.stopsAtAHeaderInWordsOfItsOwnThatFollowsAtOnce` and `aNamedAccountAmongNumberedOnesIsARow`.
