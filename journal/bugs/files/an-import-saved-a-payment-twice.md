# An import saved a payment twice

**Found by** an independent tester (a model) of what banks send, on five nodes.

**How it showed.** With ids from `#line`, a refused row was deleted and the file imported again: the last payment had two ids. With `bank='north'`, a statement's credit became `north:T1` beside the payer's `south:T1`.

**Cause.** An id from a line's number moves with its row. And a credit kept the statement's `bank`, though that names who pays.

**Fix.** Before a new file with such ids is begun, `LineIds` looks for a row with a free id whose payment is stored under an id that the file no longer gives it. Rows may still be mended, blanked and appended. `submit` does the same.
A credit has no bank, so the look-up for twins finds the payer's copy.

**Turned down.** Ids from a row's content, since two equal payments would be one, and stored ids would change. Refusing every changed file, since mending a bad row is the usual reason to import again.

**Holes in that fix,** from an independent tester (a model). A row that moved onto another bank's line was missed, so each line is now looked up under every bank of the file. And a credit's id `june:3` passed for one of a bank `june`, so its twin was not looked for.
Two banks' credits with the same reference then clashed in the hub's id space, so [credits have their bank again](two-banks-credits-clashed.md).

**Tests.** `LineIdsTest` and `StatementsTest`.

**Cost.** A first import looks up about 2,000 ids, and one in each thousand lines. An edited file looks up every row. A payment that has moved up from over 1,000 lines past the new end is not found.
