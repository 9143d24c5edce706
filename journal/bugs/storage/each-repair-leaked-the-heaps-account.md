# Each repair of damage leaked the heap's account

**Found by** a review of the design (a model), and shown by an independent tester (a model). Each repair cost 26 MiB of the account, and after the seventh a ready node refused every payment.

**Cause.** The account belonged to the process, but a repair builds a new node within it. What the old node held was never given back.

**Fix.** Each `RealMachine` has its own account, and the API draws on that. No holder has to give anything back. The warm-up's two nodes no longer charge the real one.

**Test.** `FreshAccountTest`, which fails with a static account.

**Cost.** What the warm-up holds while a node starts is not counted.
