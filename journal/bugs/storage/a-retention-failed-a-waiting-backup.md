# A retention failed a backup that waited for S3

**Found by** an independent tester (a model) of the operator's tools, with an outage of 55 s.

**Cause.** Nodes put off erasing for 30 s after each request for a page. While all threads wait for the store, none asks.

**Fix.** The command asks for the cluster's lineage every 5 s, and that call now renews the hold too. A route of its own would have got 404 from the last release's nodes.

**Test.** `StalledBackupIT`, whose shelf is away for 70 s.
