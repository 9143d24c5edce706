# The runs of the queue by amount grow for hours (open)

**Found by** an independent tester (a model) of operators' tools, in an hour's soak.

**How it shows.** Each node's heap grows by about 0.12 MB a minute. By the code, that ends at about 6 MB for each reason with 36 shards.

**Cause.** `PassedAlerts.cutAt` splits a run at each new alert, and those behind the end of a scan never merge again.

**Not tried,** and it has no test.
