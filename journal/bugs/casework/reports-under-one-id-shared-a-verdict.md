# Reports of two payments with one id shared a verdict

**Found by** an independent tester (a model) of storage, on real nodes under a retention.

**How it showed.** A bank used a forgotten id again and reported that payment too. The false alarm on it ended the confirmed report against the first payee.

**Cause.** A report's own case was named after the transfer's id alone.

**Fix.** From format 7 on it is named after the position too. Cases that exist keep their names.

**Test.** `RepeatedReportTest.reportsOfTwoPaymentsWithOneIdShareNoCase`.

**Cost.** A flag in each stored alert. Two reports that already share a case go on sharing it.
