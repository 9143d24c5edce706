# A release with no `seen` passed all that colleagues had done

**Found by** a reader (a model) of the documents, which admitted it.

**How it showed.** By reading: a program that sent no `seen` paid a transfer over a colleague's warning note, or rejected one whose evidence had been withdrawn.

**Cause.** No view counted as having seen everything.

**Fix.** It counts as having seen nothing after the transfer. Only what speaks against the action then stops it, so a release after a false alarm still passes.
Refusing every release without `seen` was considered and dropped: it would stop programs written for 0.2.0 even where there is nothing to miss.

**Cost.** Such a program now gets 409 after a colleague's note, and must read the file. A rejection without `seen` takes two more queries.

**Test.** `ResolutionRulesTest.withNoViewNothingFinalPassesWhatSpeaksAgainstIt`.
