# Under format 4, a lost keeper of parcels left too soon

**Found by** the developer (a model) who gave parcels successors, as a limit of that fix.

**Cause.** A node says in its status that it has yet to fetch parcels, and format 4 has no field for that. So `nodes remove` could end while some lay on two disks.

**Fix.** Until the upgrade is finished, a lost keeper leaves as a running one does: once its parcels are released.

**Test.** `LostKeepersTest.beforeFormat5ALostKeeperHasLeftOnlyOnceItsParcelIsReleased`.

**Cost.** Under format 4 such a removal waits for an archive that is behind, and says so.
