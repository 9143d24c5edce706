# Rows that were appended to UTF-16 vanished

**Found by** an independent tester (a model) of clients and connectors, who saw it once.

**How it showed.** Two rows in UTF-8 were appended to a UTF-16 file with no final line end. `submit` left them out, and exited with 0.

**Cause.** Every two appended bytes decode to one valid character, line ends too. So the rows became part of the last cell, which was not read.

**Fix.** `UnseenLineEnds.inRow` refuses a row whose last cell ends in characters whose bytes spell a row of this table. Nothing is decoded a second way for saving.
A line feed and a comma among the bytes are not enough, since the place name 上本町 has both.

**Tests.** `UnseenLineEndsTest.aRowOfUtf16ThatUtf8WasAppendedToIsRefused`, which fails without the fix, and `otherScriptsAreSound`.

**Cost.** A look at each row's last character, and two encodings of the cell's end if that is beyond Latin-1. An appended row of accounts shows only if its account has two digits in a row.

**What failed.** We also counted an account of three capitals or more. That found `BOB,Bob`, but refused a sound row with the name 上坂本, whose bytes are a line feed and `NBW,g`.

`UnseenLineEndsTest.appendedAccountsWithNoDigitsAreReadOrRefused` shows what is left, and is expected to fail.
