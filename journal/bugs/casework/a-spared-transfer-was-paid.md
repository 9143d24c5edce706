# A transfer that the dialog named as spared was paid

**Found by** an independent tester (a model) of the console.

**How it showed.** Ana opened *Release all*, removed a payer's flag in another tab, and submitted. The payment that the dialog had listed as spared was paid.

**Cause.** Her own actions never outdate her view, and the call judged each transfer afresh.

**Fix.** *Release all* spares a transfer if a flag of its accounts was cleared, a request on it ended, or one of its cases was reopened or another dismissed, after the view.

**Test.** `WarningsIT.aPaymentThatWasListedAsSparedStaysThoughItsAuthorHasLiftedTheObjection`.

**Cost.** She has to reload to release it. A check that ends clean in between still lets its transfer go, though the dialog listed it as still checking.
