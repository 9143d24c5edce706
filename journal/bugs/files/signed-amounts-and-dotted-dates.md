# `+3.000` was saved as 3.00, and `06.03.2026` ignored `--date-order`

**Found by** an independent tester (a model) of files. The amount was a thousand times too small even with `--decimal-mark comma`, and a ring was approved.

**Cause.** `AmountCells` handed on what it did not know, and the parser behind it knew more: a sign, and padding past 40 characters. Dates with dots had a fixed order.
A third case was in the manual: in a comma-separated file with no other hint, `3.000` was 3.00.

**Fix.** The sign and the padding go first, in learning too. A point before three digits is never decimal against the option, so `003.000` is refused.
Dates with dots follow the option, then what the file's other dates with dots show, and only then the usual order. With no hint, `3.000` is refused,
except between commas in a currency with three decimals, where it is the form that Ringwatch itself writes.

**Test.** `TableTest`: `aSignOrPaddingDoesNotChangeAnAmount` and the three tests around it.

**Cost.** A file with no amounts but such as `3.000` and `250` needs `--decimal-mark`. A date with dots that reads both ways costs one more pass over the file.
History that was misread stays. Importing its file again names each such row as a taken id.

**The fix trusted a slip.** An independent tester (a model) of these fixes suspected that one `06.13.2026` turned a file's other dates with dots month-first, and it did, if none of them had a day past 12.
Such a date now only casts doubt: those that read both ways need `--date-order`. `TableTest`'s case of dates with dots expected the guess, and now expects the refusal.
