# An import that went back to a file's first dialect saved nothing

**Found by** an independent tester (a model) of the clients.

**How it showed.** A file was imported, then imported with a mistaken `--column`, and then with `--new-dialect` to put that right. The last run said "2 saved earlier" and exited 0.
The accounts kept the mistaken customers, and a payment to a mule's second account was approved.

**Cause.** Each dialect of a file has chunks of its own, and the third run found those of the first. That the rows were not in force looked like somebody's later change, which an import must not undo.

**Fix.** Options that are settled anew take up a reading of reference data only if it is the file's latest. Otherwise they begin a new one. The rows are then ones that the cluster had and replaced, so they are reported, and `--overwrite` saves them.
Saving them unasked could undo a true later change.

**Test.** `RepeatedImportsIT.goingBackToTheFirstDialectNamesTheRowsThatAnotherHasReplaced`. The fix costs one more remembered reading for each change of mind.
