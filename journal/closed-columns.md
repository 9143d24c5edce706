# A file stops until every column is accounted for

**Problem.** `import` and `submit` sorted unknown columns into 30 kinds by lists of words, and ignored what no list had. With `--column payer=own --column payee=other`, a statement's row
with `Bij` under `Af Bij` loaded with exit status 0, backwards, and gave a false ring. With signed amounts, `-82,49` was refused and `+15,00` saved as going out.
Each earlier cure had added words: see [the first](bugs/files/columns-that-change-a-rows-meaning.md) and [a later one](bugs/files/credits-tests-and-countries-were-ignored.md).

| Option | Verdict |
| --- | --- |
| More words | Not built. The next bank has other words |
| Print the ignored columns | It was there already, and printed "ignoring the columns Af Bij" above the wrong leg |
| Refuse only the file | Not built. Accounts and flags would be saved, and history then read under options that were still being worked out |
| Save nothing of the data set until each column is known, mapped or ignored | Chosen, in "files: stop until every column is known, mapped or ignored" |

The same goes for values. Once `--keep-state` or `--debit` names a column, each of its values must be named, and a pass over the file finds those that are not before a row is saved.
We first meant to refuse such rows one by one. But `submit` would then send them late, out of the file's order, and a million rows would give a million messages.

## What still looks at a name or a value

Three questions are asked without an unknown column. None reads anything: each only stops the file until an option answers it.

| Question | Why it stayed |
| --- | --- |
| A signed amount, where `--column` picks a party | A statement can be mapped in full and still run both ways. Under the headers `payer` and `payee` a negative amount is only a bad row, since the file itself says who pays |
| A unit in a picked amount's header | 0.3.0 refused `amount_cents`. Without the question the same command line would save a hundred times the money |
| A zone in a picked time's header | 0.3.0 read `time_utc` as UTC. The same command line would move every time by the cluster's offset |

A user who ignores a column of directions still saves credits backwards. We looked for a rule without words, such as "one payer in every row". A payroll has that too, and a statement of two accounts has not.
So the message shows each column's first values, and names `--debit` and `--credit` above the line to paste.

## Dialects of 0.3.0

They must give the same rows, but the guesses that gave those rows are gone.

| Option | Verdict |
| --- | --- |
| Keep the guesses in `legacy` | Not built: about 1,100 lines, for the rest of an unfinished import |
| Read the old dialect as if it ignored the other columns | Not built. It would save the declined payments that 0.3.0 refused |
| Always ask once | Not built. A job that repeats a finished import would fail after the upgrade |
| Ask only if a row is missing | Chosen |

A dialect with no open question is carried on as it is. With one, a pass that saves nothing checks whether every row is stored. If not, the answer starts a new dialect, which takes over the old one's beginning.
A row that 0.3.0 may have refused is then confirmed in bulk, and looked up singly only if it is absent.

## Wrong guesses

- We stored `--ignore-other-columns` as a list of names. A node takes 4,096 characters of a dialect, which a wide export exceeds. A list of all other columns is now stored as that one word.
- `--ignore-column country` for a flag's spare column nearly dropped the country of every account in the same data set. So known columns cannot be ignored, but for the two that are new.
- A test's accounts were named like its headers, and `(82,49)` did not count as an amount, so the row passed for a second header.
- picocli's `@file` would have given kept mappings for nothing, but is off, since names may begin with `@`. `--mapping` uses it on a parser of its own.

## Cost and checks

`QualifierColumns` and `StateCodes` went (277 lines), and with them the last use of the lists in `base/input`. The package still grew: questions, directions and old dialects take more than that.
A file with picked parties, or with options for values, is read once more. We did not time it.

195 variants of a history, a statement and a list of accounts (separators, encodings, titles, dates, numbers) gave the same rows or a refusal with its cause. None was misread.
FinBench's transfers, owners and blocked accounts load with `--ignore-other-columns` beside their mapping. Tests: `MeaningsTest`, `StoredDialectTest`.
