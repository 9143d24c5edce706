# Two changes of the retention at once undid each other

**Found by** an independent tester (a model) of resends, on five real nodes, with no fault.

**How it showed.** One admin set `records` to forever while another set `edges`. Both got 200, but in 19 of 48 pairs the old `records`
was back, and transfers were then forgotten.

**Cause.** The node filled in the time that was not given from what it had read, and saved both with no condition.

**Fix.** The change rests on a `Premise`: that the retention is still the one that was read. Otherwise it lapses in the ledger, and the
route plans again, with the question whether it needs `confirm`. After ten tries it answers 429. A change of the rules already named
its fields, and needed nothing.

**Tests.** `LateChangesTest.ofTwoChangesThatReplaceOneRetentionOnlyTheFirstCounts`, and `RetentionIT`.

**Cost.** None beyond [the proviso](a-late-copy-undid-newer-changes.md) that carries it.
