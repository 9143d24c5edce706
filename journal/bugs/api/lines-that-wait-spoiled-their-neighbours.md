# Lines that need a second approval spoiled their neighbours

**Found by** an independent tester (a model) of the clients, after second approvals were widened to reference data.

**How it showed.** One NDJSON request had a wrong row for an account, and then its correction. Both waited. Approved in order, the wrong one stood and the correction got 412.
Another had 1,200 removals and one new identifier. It got 409 as a whole, so the identifier was not saved.

**Cause.** The ledger holds back rows by account, and objects to a batch as a whole. `ChangeRequest` promises answers by line, and made up for neither.

**Fix.** If one of an account's rows needs approval, only its last row is offered, and those that differ get 409 (`GuardedAccounts`). When the ledger objects, the lines that need approval get the objection, and the rest are offered again. No format changes.

**Not taken.** If a name's newer request ended its older one, a late copy of the wrong row could end the correction. Refusing only the lines past the limit would fill the name's 1,000 places with one request.

**Tests.** `GuardedLinesTest`.

**Cost.** One more read of the ledger and one more offer after an objection.

**Still open.** A removal that is in force already still needs approval. Of two rows for one account that wait from separate requests, the one approved first stands.
