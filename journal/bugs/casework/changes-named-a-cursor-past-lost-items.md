# After a failed write, `changes` named a cursor past the items that it had lost

**Found by** an independent tester (a model) of the controls on casework, with the output on a full disk. The command exited with 1, but advised `--after 30`, which skipped all 30 changes.

**Cause.** It moved its cursor before it asked whether the page was written.

**Fix.** It asks first. A page that was written in part is printed again whole.

**Test.** `OversightIT` runs the command with an output that fails.
