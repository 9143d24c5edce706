# A file's credits, tests and payees' countries were ignored

**Found by** a developer (a model) who listed what the file readers still miss. We showed each case with a test that failed.

| How it showed | Fix |
| --- | --- |
| With `--column payer=Account`, a statement's row with `CdtDbtInd=CRDT` became a leg in the wrong direction | Unless it is a debit, the row is refused. A file with a column `payer` of its own is read as before |
| A row with `is_test=true` became a leg | It is refused. Both take `--skip-state` and `--keep-state` |
| `beneficiary_country=KP` was dropped, so the flow check did not see it | The file is refused until an option names that column |

**Cause.** None of these names was known, and their values say nothing by themselves.

**Tests.** In `MeaningsTest`: `aStatementsCreditIsNotReadAsItsHoldersPayment`, the two after it, and a case for `is_test`.

**Turned down.** Reading that country unasked would give 409 to a file that 0.2.0 has submitted. Refusing these fields in JSON would stop all of a running client's payments at an upgrade. There `payer` is always explicit, and a test wants its decision. [Its country](a-country-under-another-name.md) was mended later.

**Cost.** Three more patterns of names, which can miss others.
