# A payment that closed a ring was approved, when a cached list changed during its search

**Found by** an independent tester (a model) of the checks. On seven nodes with no fault, about 20 of 4,200 such payments passed with no alert, on a graph built to widen the race.

**Cause.** A plan asked of each list whether it was cached, and then asked again in order to keep only those. Another thread could change the answer in between, and the plan came out empty.
A round with no probes was the only sign that a search had ended, so that counted as "no ring".

**Fix.** A plan asks once. An empty plan is made again, four times at most. A search gives "nothing" only if `Search.isExhausted` shows that a side has no open trail.
Otherwise the check fails, its transfer times out, and the check stays owed.

**Elsewhere.** I read the cache of lists, dead ends, proofs, grading, the mule table and filters, and the kept hubs for a decision that reads shared state twice, and found no other. I did not read the routing of questions for it.

**Tests.** Both of `NothingFoundTest` failed before. The simulator could not show this, since it changes nothing within a step, and five real nodes cache no lists. The tester's case now misses 0 of 4,200.

`ChangingListsIT` compares seven real nodes with the oracle, for other races of this kind. I did not run it without the fix.
My first draft cached nothing, since nodes with so little memory that edges turn cold have no room for lists. In the second no list changed its state, probably because the rings' legs were known before the lists were cached.

**Cost.** One small list for each plan after the first. It was not measured.
