# Confirming fraud ended a case's note

**Found by** an independent tester (a model) of the controls, on five real nodes with no fault.

**How it showed.** After a confirmation, or a false alarm that was undone, a bank could release the next payment of a case whose note said to pay nothing.

**Cause.** Any closing counted as the answer to earlier notes, even one that no longer stood.

**Fix.** Only a false alarm that stands ends them.

**Test.** `WarningsIT.onlyAFalseAlarmThatStandsEndsTheNoteOnACase`.

**Cost.** None.
