# A restart forgot how far the log is trimmed

**Found by** a reviewer (a model) of the design, by reading.

**Cause.** The ledger kept the trim point in a field that no checkpoint had. It stayed 0 after a restart for as long as a lost copy prevented trims. A leader then gave a new seat time for every entry ever written, and took outrun disks for copies.

**Fix.** The field is gone. The parcels' floor is the same number, and is stored.

**Test.** `ArchivesTest.aLedgerThatIsReadFromACheckpointKnowsHowFarTheLogIsTrimmed`.

**Cost.** None.
