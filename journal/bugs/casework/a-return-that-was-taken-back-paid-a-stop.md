# Taking a return back made a stopped payment `paid`

**Found by** two independent testers (models), of a hub's controls and of the record.

**How it showed.** A rejected or waiting 50,000 was returned, and the return was rejected. It was then `paid` and `ACSC`. Under second approvals one admin could do that last step.

**Cause.** Any outcome that did not undo a transfer counted as paying it. Only a transfer's first outcome was weighed as a payment.

**Fix.** A return that was taken back counts as never made, so the payment may [wait again](../../money-is-a-sum.md#what-it-broke-a-wait-was-final), or be rejected by an outcome. Any outcome that turns a stop into `paid` is weighed as its release.
That also closes a way that I saw while mending this: a settlement behind a whole return changes nothing, and taking the return back would then have paid.

**Tests.** `ReturnsIT.aRejectedPaymentStaysSoWhenItsReturnIsTakenBack`, `oneAdminPaysNoHoldByASettlementBehindAReturn` and `aHoldWaitsAgainInEveryListWhenItsReturnIsTakenBack`, and `MovementTest.aHoldExpiresOnceItsReturnIsTakenBackThoughExpiryHadPassedIt`.
`OutcomesUnderFaultsTest` had required a rejection to be a transfer's only outcome. It now requires it to be the last, with no settlement or return standing.

**Cost.** Lists read a held payment that was returned each time they pass it.
