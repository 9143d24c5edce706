# An alert passed over the payee's own transfer with a mule

**Found by** an independent tester (a model) of the checks. All 20 payments to clients of a flagged hub cited two steps to another mule, and joined that one's case.

**Cause.** The first path to be complete ends a search. A hub's transfer takes questions, so a path in memory overtook it. In the search for a strong path, a shared customer could likewise overtake a transfer.

**Fix.** If the payee may have a transfer with a mule that takes a question, those other moves wait until it is ruled out (`Agenda.otherwise`).

**Test.** `OwnTransferFirstTest`.

**Cost.** Such a payee's check may take two more rounds, or more if the payee is a hub whose edges are not read yet.
