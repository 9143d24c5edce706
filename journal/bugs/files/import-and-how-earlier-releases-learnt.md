# `import` misjudged how earlier releases had learnt a file's spellings

**Found by** an independent tester (a model) of the operator's tools, in two ways.

- A history showed its decimal mark or date order only after row 1,000. 0.1.0 refused the rows that read both ways. After the upgrade `import` called them saved and exited 0, and rings through them were approved.
- A history began with over 1,000 rows on 01/01. After the upgrade it counted as a new file, so what a retention had forgotten came back.

**Cause.** The imitation of the earlier releases borrowed today's rules. A developer (a model) compared it with both sources, and found more of the kind:

| The earlier release | Result |
| --- | --- |
| 0.1.0 read by its sample alone | Rows that it refused were called saved. So was `1.200`, saved as 1.20 |
| Neither took a hint from `+12,50`, and both took hints from a second table | The same |
| 0.1.0 read on for any date that shows no order, also 01/01 | A known file was new |
| 0.1.0 took no hint from `1,00,000.00` | The same |
| Both counted repeated headers among the first rows, and saw no rows between stray quotes | The same |

An added option that agrees with the first rows also made a new file, if it joined another option, or if the other spelling showed late.

**Fix.** `EarlierSpellings` learns as each release did, from plain records. It gives their digests, and a cell that reads both ways is looked up unless both settled it as this release does.
`FileDigests` also lists the runs that lacked the mark, the order or both. This release's own digests are as they were.

**Test.** `EarlierSpellingsTest`: 13 of its 15 cases fail without the fix, and two are controls. Outside the repository, 5,000 generated files went through both earlier jars and this code, with the same options:

| Files | 0.1.0, before | After | `fd837d6`, before | After |
| --- | --- | --- | --- | --- |
| Read by that release | 4,354 | 4,354 | 5,000 | 5,000 |
| Not known | 374 | 0 | 165 | 0 |
| With an unsaved row that is not looked up | 88 | 0 | 30 | 0 |
| With a misread row that is not looked up, apart from dates with dots | 20 | 0 | 6 | 0 |

A date with dots that was read with its day first in spite of `--date-order mdy` is still left to the [conflicts of resent chunks](import-counts-across-an-upgrade.md).

**Cost.** Both releases give most files one digest, so rows that only 0.1.0 refused are looked up after `fd837d6` too (158 of the 5,000 files). If a retention has forgotten them, they are named, with exit status 1.
A known history with a cell that reads both ways is read once more. One with both options is hashed four times, not twice.
Leaving out an option that 0.1.0 was given makes a new file, as the manual says. In 32 cases the wrong imitation had matched such a file by chance.

**Not done.** Doubting every cell that reads both ways is shorter, but costs a request for a third of a usual file's rows, and names each forgotten one.

**Later.** The conflicts of resent chunks cover only about the last million rows. So a date with dots that an earlier release read otherwise is now looked up wherever it stands.
Test: `StoredDialectTest.aDottedDateThatAnEarlierReleaseReadDayFirstIsNamedHoweverLongTheFileIs`. New imports [store their dialect](../../one-dialect.md), so they need no imitation.
