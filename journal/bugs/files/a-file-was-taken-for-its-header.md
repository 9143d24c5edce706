# A file was taken for its header

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** A `flags.csv` of 100 mules came from EBCDIC, so its lines ended in NEL. `import` saved none and exited with 0, and a payment to a mule was approved. 0.2.0 did the same.

**Cause.** Only CR and LF end a line, and a header may have any further columns. So all rows became names of columns. Any other line end did the same, and so did none.

**Fix.** `UnseenLineEnds` refuses the file, and names the character or the value. A header with no line below it is refused if its further names hold a control character, a number, a flag or a kind, or one name three times. Above other lines, it takes Unicode's line ends.

**Turned down.** Refusing every file with no row, since a day with nothing to report is sound. Reading NEL as a line end, since it is also what a wrong conversion makes of an ellipsis, in the notes of files that load today.

**Tests.** `UnseenLineEndsTest` and `RecordsTest.aFileWithUnknownLineEndsIsNotTakenForAHeaderWithNoRows`, which fail without the fix. The tester's script now sees status 1.

**Cost.** A file with no row is also refused if a column has a name such as `2024`.

## Rows of plain words

`country,source~IR,FATF~KP,UN~` still passed. A lone header is now also refused if its last character is a sign that cuts it into rows of one width. `rowsOfPlainWordsOnTheHeadersLineAreRefused` failed before.

With no such last sign, `country,source IR,FATF` has the form of `country,risk ID,note`. `soIsOneThatNothingEnds` is expected to fail.
