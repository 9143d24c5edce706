# Two empty disks and a declared loss passed the guard (mended)

**Found by** an independent tester (a model) of the log, by reading.

**How it shows.** Of five members two start empty, and a third is declared lost. Those three may have been the only holders of an entry, and the guard let the log go on without a word.

**Cause.** It counted only empty disks toward the limit.

**Fix.** The log also waits when the empty and the lost together could be a majority.

**Test.** `GuardRuleTest.soMayTwoEmptyDisksAndOneThatIsDeclaredLost`.
