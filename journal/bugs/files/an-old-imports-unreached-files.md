# The files that an earlier release's import had not reached undid later changes

**Found by** an independent tester (a model) of the operator's tools, on real nodes. An earlier release's import was killed in `accounts.csv`. After the upgrade 20 mules were flagged, and the import was run again.
Its `flags.csv` cleared all 20, with exit status 0.

**Cause.** Each file was judged alone. One with no saved chunk passed for new, and was [begun](an-import-undid-changes-made-meanwhile.md) at today's position.

**Fix.** The tester's cure. If an earlier release saved a file in part, the later files that are not begun count as the rest of that import. They begin at position 0, under the digest for remaining rows, where every later run finds them.
Files are begun last to first, and only a file that no run has taken up counts as broken off. So a crash among the beginnings loses nothing, and a `flags.csv` that changes afterwards is new.
A chunk with no valid row does not count as missing, since it was never sent.

**Tests.** `UnreachedFilesTest`. On five real nodes the tester's script now names the 20 rows, clears none, and exits with 1.

**Cost.** One more question to the cluster for each file that is not begun, and one more reading of an earlier release's file in the first run. A file that really is new, behind one that broke off, needs `--overwrite` to replace anything.

## A stop between two files

In one history, an earlier release saves all of `accounts.csv` and stops before the first chunk of `flags.csv`. In another, the data set has no `flags.csv` until after the upgrade.
The cluster and the folder hold the same bytes in both. The first must not clear a later flag, and the second must, so no rule is right for both.
Refusing in both was weighed and not built: each nightly import with an unchanged `accounts.csv` would fail after the upgrade. `aStopBetweenTwoFilesUndoesNoChange` is expected to fail.

**Later, we refused in both.** A cleared mule flag costs more than an import that asks once. Any file that one of the first two releases imported, and that no run has taken up since, now counts as broken off.
The files behind it still add what is new, but replace nothing without `--overwrite`. Our fear for nightly imports was too large: the first run takes the old file up, so the next night's files are new.
The test now passes. On five nodes that went from `fd837d6` through `842b30a7` to this build, the late `flags.csv` was named with exit status 1, and the flag stayed.
