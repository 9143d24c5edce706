# The import of a column of credits saved nothing

**Found by** an independent tester (a model) of what banks send, on five nodes.

**How it showed.** After an import of a statement's `Debit` column, that of its `Credit` column saved nothing, with exit status 0. Separately, a byte order mark made a `--mapping` fail with "Unmatched arguments".

**Cause.** New options are added to those stored for the same bytes, so each import's `--skip-state` left out the other's rows. And picocli's reader of argument files takes the mark for text.

**Fix.** If a column gets another source while earlier options for states or directions are not repeated, the file is refused, and the message names `--new-dialect`. Starting afresh unasked could lose a `--zone` in silence.
We read a mapping as UTF-8 ourselves, and split it with the same tokenizer.

**Tests.** `StatementsTest.theImportOfAColumnOfCreditsDoesNotTakeOverTheSkippedRowsOfTheDebits` and `MeaningsTest.aMappingMayBeginWithAByteOrderMark`.
