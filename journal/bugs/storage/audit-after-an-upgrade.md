# After the upgrade, `audit` called a sound cluster broken

**Found by** an independent tester (a model) of the operator's tools. 0.1.0 had raised `near_mule` on a path from `COBADEFF:4711` to `COBADEFFXXX:4711`. After the upgrade `audit` exited 1 for it.

**Cause.** `audit` respells an old alert's accounts, and then demanded that they be distinct, which they were only under the old names.

**Fix.** An alert of any kind in which respelling joins two accounts counts as not judged. One that repeats a name as it stands still fails.

**Test.** `AuditTest.anOldAlertThatRunsThroughTwoSpellingsOfOneAccountIsNotJudged`.

**Cost.** Those alerts are not checked, and the report's count shows it.
