# *Release anyway* got 409 during an upgrade

**Found by** an independent tester (a model) of the operator's tools. [An earlier fix](unseen-objections-were-overruled.md) caused it.

**How it showed.** A `despite` from a new node got 409 from a node of 0.2.0, which blamed a restore. One from 0.2.0 got 409 from a new node.

**Cause.** That fix made every `despite` a digest. 0.2.0 gives and expects the position of the last objection.

**Fix.** Only an open case needs the digest, because it can come of an alert, which has no position. Any other objection that arises later lies at a higher position. So without an open case, a node takes exactly that position too, and gives it under format 4.
The first try gave it under format 5 as well. `CaseworkIT` failed on that: a wrong `despite` just beyond the log was blamed on a restore.

**Not covered.** While nodes of 0.2.0 remain, an open case must be overruled at a node of the release that named it. Taking a position for it would bring back the payment over an unseen objection.

**Test.** `ResolutionRulesTest.anObjectionFromTheLogIsOverruledByItsPositionAsInTheLastRelease`.
