# A rejection that only waited got a settlement refused

**Found by** an independent tester (a model) who tried to break [the second approval of outcomes](one-admin-undid-a-leg.md), which caused it. No release had it.

**How it showed.** An admin sent `rejected` and then `settled` for one payment in one request. The first got 202, and the second a final 409. The rejection could then be approved, and a ring through that leg passed.
Sent as two requests, the settlement is saved and the approval refused.

**Cause.** `OutcomeRequest` judged each line of a batch as if the earlier ones counted. Only the log decides whether one waits for approval.

**Fix.** A batch ends before a line about a transfer that it undoes, unless that line is a resend. A batch reads twice as many lines as the last one got through, so a request full of such pairs does not read 2,000 files for each.

**Test.** `TwoNamesIT.aRejectionThatOnlyWaitsBarsNoLaterLineOfItsRequest`.

**Cost.** One more read and save for each such pair, with or without second approvals. That [was too much](pairs-of-outcomes-took-a-trip-each.md).
