# Banks that read their alerts ended the nodes

**Found by** an independent tester (a model) of the limits, on five nodes of 900 MB with no fault.

**How it showed.** After 150 reports whose money reached 4,000 accounts, forty banks asked for ten alerts each. Two or three nodes ran out of heap, and three after a restart.

**Cause.** Each call decoded and held 1,000 whole alerts, with all banks' arrivals, and reserved 128 bytes for each of its ten.

**Fix.** [Reads are bounded by their size](../../reads-by-their-size.md). The tester's script now gets 200 for all forty.

**Test.** `LargeReadsTest`, and `BankAlertsTest.aReportCarriesOnlyTheArrivalsThatItsReaderMaySee`.
