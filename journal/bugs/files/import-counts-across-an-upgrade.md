# After an upgrade, `import` called unsaved rows saved, and known files new

**Found by** an independent tester (a model) of the operator's tools. 0.1.0 refused 50 rows with `\N` as a country. Run again after the upgrade, `import` said "100 saved earlier", exited 0, and never saved them.
A history that 0.1.0 had read with `--date-order` counted as a new file, so what a retention had forgotten came back.

**Cause.** The cluster remembers a chunk by the file's digest, whichever rows were refused. The parser had grown while the digest stayed. The digest did change where it should not:
with options that 0.1.0 had too, and where 0.1.0 had read past 1,000 rows to settle a spelling.

**Fix.** This reader has a digest of its own, and `FileDigests` also makes those of both earlier releases. If the cluster has chunks under one, the import goes on under it.
Rows that an earlier reader may have refused, or that it counted into other chunks, are left to a second pass, in which `StoredRows` looks each up.
One that certainly was never saved is saved. One that may have been removed or forgotten is named, with exit status 1.

| Option | Why not |
| --- | --- |
| A new digest alone | Removed flags and forgotten history come back |
| The parser's version with each chunk | It changes the ledger's stored state, and says nothing of chunks that are there |
| Send the doubtful rows blindly | The second release saved them under the same digest, and they may have been removed since |

**Test.** `ImporterTest`.

**Cost.** Such a file is read twice, with one request for each doubtful row. A file with `--decimal-mark` or `--date-order` is hashed twice.

**A row was said to clash with itself.** An independent tester (a model) of these fixes saw in the code that the look-up ignored an account's former name, so a saved row was named as a taken id.
Either name now matches. Test: `ImporterTest.knowsItsOwnRowUnderAnAccountsFormerName`.

**Rows in force were named as not in force.** An independent tester (a model) of files saw it for each doubtful identifier, since those and countries were not looked up, and for a row that the same run saved with `--overwrite`.
`StoredRows` now asks which rows are in force, and a row that is to be overwritten is not named. Test: `ImporterTest.aRowInDoubtIsNotNamedIfItIsInForceOrOverwritten`.

**A refused removal was called saved.** A developer (a model) compared what each release refuses. `fd837d6` refused to remove an identifier that names nothing, such as the phone `0000000`. Today that is valid, and a repeated import counted it as saved earlier.
A removal of what cannot be added is now in doubt, and is looked up. Test: `OtherReadingTest.aRemovalThatAnEarlierReleaseRefusedIsNotCalledSaved`.

**A wrong guess.** We suspected that `06.03.2026`, imported again with `--date-order mdy`, is called saved. A fake node said so, but real nodes name the row as a taken id, because saved chunks are sent again for their conflicts. The cure was dropped.
