# `--overwrite` did nothing for a file that was known

**Found by** an independent tester (a model) of files and upgrades. A nightly list of accounts returned to Monday's bytes on Wednesday. `import --overwrite` saved nothing and exited with 0, so a payee near a mule was approved.

**Cause.** The option only skipped the comparison of a new file. A known file's chunks were still skipped.

**Fix.** With the option, a known file is compared once its missing chunks are in, and each last row that has been replaced is saved again, under a name that no run has used.
Without it, a repeated run still undoes nothing. Saving the whole file anew would also work, but would save all of a large import twice after a crash.

**Test.** `ImporterTest.aFileThatIsKnownBringsItsRowsBackOnlyIfTheUserSaysSo`.

**Cost.** One more pass for such a run. If it brings rows back, the ledger remembers one more file.
