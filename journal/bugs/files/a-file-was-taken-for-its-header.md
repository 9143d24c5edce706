# A file with unknown line ends was taken for its header

**Found by** an independent tester (a model) of clients. 0.2.0 has it too.

**How it showed.** A list of 100 mules came from EBCDIC, so its lines ended in U+0085. `import` saved no row and exited with 0, and a payment to a mule was approved.

**Cause.** The reader knows only CR and LF. The whole file was one line, and a header may have any further names.

**Fix.** A header with no line below it is refused if it goes on after a control character or one of Unicode's separators. The error names the character.

**Turned down.** Reading U+0085 as a line end. It is also what a wrong conversion makes of an ellipsis, in the notes of files that load today.

**Test.** `RecordsTest.aFileWithUnknownLineEndsIsNotTakenForAHeaderWithNoRows`, which failed before.

**Cost.** Such a file must be converted first. The manual had said "any line ends".
