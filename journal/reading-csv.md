# Reading CSV as people save it

## The problem

Spreadsheets change separators, decimal marks and dates, and a wrong guess changes an amount a thousandfold or reorders a
ring's legs. Refusing all but the standard form is safe and unhelpful.

## The rule

A cell that can be read only one way is accepted. One that can be read two ways (`1.234`, `01/02/2026`) follows what the
file's other rows show, and is otherwise refused with the option that settles it. The separator is not guessed from
counts of characters: it is the one under which a line names all required columns, which also finds the header under a
title.

## The library

FastCSV tokenises. Version 4.1 was tried first, and has no way to refuse a quote that is never closed, so the rest of the
file could pass as one cell. 4.4 can. After such an error the file is opened again at the next line, so that one stray
quote costs one row.

## What was checked

71 rewritten forms of one history file went through `import`, and 71 of one live file through `submit`, on a cluster that
already held the originals, so that any misreading showed as a taken id. In both, 39 gave the expected result and none was
misread. Of the rest, 31 had changed content or stray text, and were refused by line and cause, or had no rows. The last
wrote amounts with exponents, which stay refused: a spreadsheet that writes `1.23457E+11` has usually rounded.

Rows with too few cells are refused too, though a missing last cell is often harmless. A row cut short looks the same, and
a live transfer that lost its `time` would be stamped with another.
