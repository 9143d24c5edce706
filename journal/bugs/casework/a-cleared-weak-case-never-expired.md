# A timeout never expired once a case had been opened from its weak alert

**Found by** an independent tester (a model) of the controls on casework. The case was closed as a false alarm. Under `on_expiry` `release`, the transfer stayed overdue, with no objection.

**Cause.** Expiry passed over every transfer with an alert in a case, whatever had become of the case. The manual promised that only for strong alerts.

**Fix.** It goes by strong alerts, and keeps a transfer while one of its cases is open. A confirmed case is an objection, as before.

**Test.** `ResolutionRulesTest.expiryReleasesATimeoutOnceTheCaseOfItsWeakAlertIsAFalseAlarm`.
