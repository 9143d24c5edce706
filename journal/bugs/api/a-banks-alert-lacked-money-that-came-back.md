# A bank's alert lacked the money that came back

**Found by** an independent tester (a model) that checked a record of clients' requests, and traced the money itself.

**Cause.** So that the reported payment was not listed twice, every traced payment into an account that the alert names was left out.

**Fix.** Only those that the alert already cites are.

**Test.** `BankAlertsTest.aBankSeesThePaymentThatBroughtMoneyBackToTheReportedPayee`.
