# A flag's reason, or another payment's state, refused a sound row

**Found by** an independent tester (a model) of clients, and by following up a doubt about nested fields. No release had it.

| Got 400 | Cause | Fix |
| --- | --- | --- |
| A JSON flag with `"Reason":"Suspended"` | JSON spared only `reason`, and CSV had a rule of its own | One rule for both, in `Qualifier.shownBy`. It also covers `flagReason` and `REASON_CODE` |
| A live transfer with `"last_payment":{"status":"failed"}` | The path ends in "payment status", as `data.payment.status` does | Sparing objects with names of several words was tried and [undone](a-declined-credit-transfer-was-saved.md). It still gets 400 |

**Wrong guess.** The doubt was about `"three_ds":{"status":"failed"}`. That passed already, and so did two other spellings of it.

**Tests.** `QualifiedRowsTest.aFlagsReasonSaysWhyItHolds`, which failed before.
