# The feed of cases lacked those that were opened from weak alerts

**Found by** an independent tester (a model) of earlier leads.

**How it showed.** Such a case was in the queues and at `/v1/cases/{id}`. Readers of `/v1/cases`, and so exports, never got it.

**Cause.** That feed's cursor is the number of the alert that opened a case. Readers have long passed a weak alert's number when an analyst opens its case.

**Fix.** The cursor has a second part, the position of the last opening. A reader that computes with the cursor, such as `audit` or an exporter of 0.2.0, gets neither that part nor those cases unless it asks. The exporter asks, and keeps the part in a mark of its own, so the bookmark's format stays. Nodes of 0.2.0 cannot answer the new question, so the cases are listed from format 5 on, the earlier ones too.

**Cost.** A page that is not full takes one more barrier, and one more question to each shard. That goes through all the shard's kept openings, since an index by position would lack those from 0.2.0. Neither was timed. How the two kinds of case interleave depends on when a reader asks.

These cures were dropped:

| Design | What stands in its way |
| --- | --- |
| The opening raises an alert of its own, as a report does | The transfer would have two alerts for one reason, which breaks a greater promise |
| It takes a number with no alert | `audit` and the totals rely on a feed of alerts without gaps |
| It stands at the next alert's number | It is listed only once another alert has come, and any number of cases can share one cursor |

**Tests.** `OpenedCasesTest.aCaseThatIsOpenedFromAWeakAlertIsInTheFeed`, `ExporterTest.casesThatAnalystsOpenComeOnceEachThoughNoAlertFollows`, and the cursor over HTTP in `ConsoleStrengthIT`.
