# A new mule or a note in a weak ring disputed no timeout

**Found by** two independent testers (models), of the controls and of the record.

**How it showed.** *Release all clean* and `late_check` paid a timeout though an account of its weak ring had become a mule, or another leg had a note.

**Cause.** A standing had the accounts and legs of strong alerts alone, and a clean timeout's are weak.

**Fix.** It has those of weak alerts too.

**Test.** `WarningSearchTest.aNewMuleOrANoteInAWeakRingDisputesItsTimeout`.

**Cost.** A timeout with a weak alert takes two more questions for each of its accounts, and one for each leg, in the same round.
