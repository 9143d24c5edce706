# Stray quotes still hid untidy rows

**Found by** an independent tester (a model) of clients. 0.2.0 has it too.

**How it showed.** Two [lone quotes](lone-quotes-swallow-rows.md) swallowed 97 of 100 accounts, with exit status 0, if the rows ended in a separator or were right-aligned.
And a transfer with a comma too many took the next one's amount, while that one got no decision.

**Cause.** An empty last cell made a line too wide for a row, and any leading space made it prose. A bad row did not count at all, so its sound neighbour passed for the end of a note.

**Fix.** Empty cells at the end do not count, and prose needs exactly one space after a separator. A record is also refused if its first line is as wide as a row and gives some of its values, while a later line is a row by itself.
At first that missed a first line that was too short. It now counts too if it has its own amount, flag or kind.

**Tests.** `RecordsTest.noAccountHidesBehindALastSeparatorOrItsAlignment`, `aBadRowDoesNotTakeTheNextOnesAmount` and `aShortRowSwallowsNoSoundOne`, which failed before. `aNoteWithSeparatorsIsStillOneCell` guards sound notes.

**Cost.** A true note of that shape needs `--quotes csv`.

## A bad second row

If the second of two neighbours was the bad row, or both were short, they still passed for one row with a note. Now both are refused if their first three cells have the same lengths and kinds of characters.
Three cells of one form do not count, since a note may list invoices. `aSoundRowSwallowsNoBadOne` and `norDoTwoShortRowsMakeOne` failed before.

**What cannot be told.** A bad row that begins otherwise looks like the last line of a note. The file is then valid CSV with one row, and is read so. `norOneThatLacksItsId` is expected to fail.
