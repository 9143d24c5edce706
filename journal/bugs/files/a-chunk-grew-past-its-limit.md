# A chunk of valid rows ended an import with 413

**Found by** an independent tester (a model) of files, with 2,000 addresses of letters that Unicode's composed form writes as two characters.

**Cause.** A chunk was measured by its cells as they are written.

**Fix.** A chunk also ends at 600,000 composed characters. Measuring only those would move the boundaries in any file with one such letter, and earlier releases' chunks would then hide rows.
Behind an early end, rows are [in doubt](import-counts-across-an-upgrade.md) if another reading has the file.

**Test.** `ImporterTest.namesThatGrowAsTheyAreComposedMakeNoChunkTooLarge`.

**Cost.** The reading thread looks at each cell's characters once more. It was not measured.
