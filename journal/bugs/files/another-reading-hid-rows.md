# A rerun with an option called unsaved rows saved

**Found by** an independent tester (a model) of files, in two ways. Each ended with exit status 0 and missing transfers.

1. `import` refused `06.03.2026` and asked for `--date-order`. With it, the rerun counted the row as saved earlier.
2. A run with `--date-order` resumed a plain one and was interrupted. A third, plain run lacked 1,500 rows behind a repeated header.

**Cause.** A run may go on from [another reading](import-counts-across-an-upgrade.md) of the file. Its test for rows in doubt listed the cases in which a date is refused, and missed one.
It also saved new chunks under the other reading's digest, without the rows that it put off or refused. That reading's next run took them for whole.

**Fix.** History is never added under another reading's digest: the missing chunks go with the second pass, under the run's own.
A date is in doubt whenever the file's dates of its spelling are in dispute, whatever the cell itself holds.
That also mends two cases that the tester had not shown: a row that an option refused, in this release or in 0.1.0, was counted as saved by a run without it.

| Option | Why not |
| --- | --- |
| History under other options is a new file | It is less code, but saving history twice is not harmless: what a retention has forgotten comes back |
| Skip the other reading's chunks, and do not send them again | A taken id in them would no longer be named, and the exit status would be 0 |

**Test.** `OtherReadingTest`.

**Cost.** A resumed history with dots in its dates is read once more. Where the dates are in dispute, each row of a saved chunk is looked up, not only those that read both ways.
