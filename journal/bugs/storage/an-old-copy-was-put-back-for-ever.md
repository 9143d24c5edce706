# An old copy was put back for ever

**Found by** an independent tester (a model) of disks and recovery.

**How it showed.** The same outdated `graph/` was laid over a node's twice. It then set the files aside and put them back in turns, 87 times in a minute, and never fetched its shards.

**Cause.** A store that is set aside looks for an earlier half that fits it, for the sake of a volume that was not mounted. With two copies of one checkpoint aside, it always found one.

**Fix.** Stores that fit each other were refused as a pair, and look for nothing.

**Test.** `GraphFilesTest.aCopyThatIsRefusedTwiceStaysAside`, which fails without the fix.

**Cost.** None.
