# A statement's credits were saved backwards

**Found by** an independent tester (a model) of what banks send, on five nodes.

**How it showed.** A card statement has `12.00`, then `1000.00 CR`. With `--minus credit` both went out, with exit status 0, and a false ring was held. With `12.00 DB` and a bare credit, nothing was asked.
Beside an empty `flags.csv`, options for a column that no longer existed went unchecked, with the same result. So did ignoring a column of directions, which was a known issue.

**Cause.** `DR` and `CR` were turned into signs, which `--minus` then turned round. Each row was read alone, but an amount with no mark has a direction only by contrast with the others. And `Importer` checked the options only if every file had opened.

**Fix.** Letters keep their meaning. `DirectionDoubts` passes over the whole file before anything is saved. It stops the import if two different marks would run the same way, or if a mark is not known. Anything beside an amount's digits is a mark, so no list of words is needed.
Options are always checked, and those for directions only against files of transfers. A file that was begun before is asked the same questions again.

**An ignored column.**

| Option | Verdict |
| --- | --- |
| Ask whenever `payer` is mapped and a column is ignored | Not built. That is nearly every mapping, so everybody would paste `--minus invalid` |
| Ask about any ignored column with two values | Not built. Labels of fraud and states have two |
| Only if one account pays every row, or the values are signs or begin with D and C | Chosen |

What is left needs opposite answers for the same bytes: with several payers, a column of `0` and `1` is a label in one export and a direction in another, and the user has said that it changes nothing.

**Tests.** `StatementsTest`. Its property test draws 1,500 statements from seeds, with any marks and options. It leaves out only a false `--minus` for a file that has nothing but signs.

**Cost.** One bad amount with letters in it stops a mapped file, until the user gives `--minus invalid` or mends it. A payroll with an ignored column of two values is asked once.
