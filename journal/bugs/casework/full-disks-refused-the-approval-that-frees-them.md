# Full disks refused the approval that would free them

**Found by** an independent tester (a model) of the clients. Our own fix, which made a shorter retention wait for a second name, had caused it. No release had it.

**How it showed.** On nearly full disks every transfer gets 429, and the way out is a shorter retention. That got 202, and its approval got 429. So did a request to end second approvals.

**Cause.** Ingest let only a change of the retention and a sign-in past full disks. An approval is that change and an answer in one batch.

**Fix.** Answers pass too, and so does a change of `second_approval_from`, which is the only way out before `upgrade --finish`. An approved release is still refused, since its batch holds an action. It costs nothing.

**Test.** `SecondApprovalsTest.aClusterWithFullDisksTakesTheApprovalsThatFreeThem`.
