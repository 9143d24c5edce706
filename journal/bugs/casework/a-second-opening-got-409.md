# Of two who opened a case at once, one got 409

**Found by** an independent tester (a model) of the core, on real nodes. Our [cure for forgotten alerts](a-case-was-opened-from-a-forgotten-alert.md) caused it.

**How it showed.** The refusal blamed a retention, though none was set.

**Cause.** A transfer's history leaves out a second opening. The route read nothing back, and took that for a failed precondition.

**Fix.** It looks again, and so answers with the case, or with 404 if the alert is forgotten.

**Test.** `OpeningAtOnceIT`.

**Cost.** One more read for the one who comes second.
