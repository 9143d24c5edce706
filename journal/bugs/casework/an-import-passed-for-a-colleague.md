# During an import of flags, an analyst was told that a colleague had acted

**Found by** an independent tester (a model) of the core.

**How it showed.** While 500,000 exemptions were imported, the only analyst's `flag_mule` on other accounts got 409, and set no flag.

**Cause.** Her action stood behind a condition, and `Conditions` remembers 256 changes, which one chunk overruns. The route took any failed
condition for a colleague's action.

**Fix.** Actions on accounts and cases rest on a `Premise` instead. It was ruled on by a list of analysts' actions alone, which no import touched, and [now by hashes of all changes](actions-crossed-imports-and-resolutions.md).
A failed premise is read again, and gives 409 only if the history then shows a colleague. Merely trying the old condition again would
have failed for as long as chunks kept coming. Releases must heed imported flags, so they keep their condition.

**Test.** `ConditionsTest.anImportOfFlagsHidesNoActionAndPassesForNoneAlsoAfterACheckpoint`. **Cost.** None beyond those hashes in checkpoints.
