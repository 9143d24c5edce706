# A bank's id that had lost its zeros got only a warning

**Found by** an independent reviewer (a model) of the documents, by reading.

**How it showed.** In a test, the cluster had `020:0800ABC` and a file flagged `20:0800ABC`. The flag was saved on a new account, and the warning came afterwards.

**Cause.** The look for twins ran after the file, and did not change the exit status.

**Fix.** It runs before each CSV file, and stops the command if the cluster knows an account only with other zeros. `--bank-digits 0` says that the banks are two. It is not stored in the dialect, since 0.2.0 would take it to drop all zeros.

**Test.** `MeaningsTest.aBankThatMayHaveLostItsZerosIsSavedOnlyAsTheUserSays`, which failed before. It replaces one that expected the wrong flag.

**Cost.** A pass over up to 100,000 lines, which we did not time. NDJSON and pacs.008 no longer get the warning: they take no options, so they could not answer a refusal. A twin beyond the first 2,000 such accounts is still not seen.
