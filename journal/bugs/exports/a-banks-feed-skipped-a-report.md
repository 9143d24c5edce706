# A bank's feed skipped a report of fraud

**Found by** an independent tester (a model) of the connectors.

**How it showed.** A payment was reported 10 s before the retention forgot it. The payee's bank then polled `/v1/account-alerts`, and got no item, no 410, and a cursor beyond the alert.

**Cause.** The feed built its items from exhibits, and an alert whose own transfer is forgotten has none.

**Fix.** An item is built from the alert, with the legs that are kept. An account's list of alerts, which does need exhibits, no longer calls itself complete if it lacks one.

**Test.** `RetentionTest.aBanksFeedKeepsAReportWhosePaymentIsForgotten`, which failed before.

**Cost.** None. A case's file still leaves out an alert whose transfer is forgotten.
