# The feed of cases lacks those that were opened from weak alerts

**This is open.** An independent tester (a model) showed it. Such a case is in the queues and at `/v1/cases/{id}`, and its opening is in the feed of changes. Readers of `/v1/cases`, and so exports, never get it.

**Cause.** That feed's cursor is the number of the alert that opened a case. Readers have long passed a weak alert's number when an analyst opens its case.

None of these cures was built:

| Design | What stands in its way |
| --- | --- |
| The opening raises an alert of its own, as a report does | The transfer would have two alerts for one reason, which breaks a greater promise |
| It takes a number with no alert | `audit` and the totals rely on a feed of alerts without gaps |
| It stands at the next alert's number | It is listed only once another alert has come, and any number of cases can share one cursor |
| The cursor gets a second part, the opening's position | The best. But exports and restores compare that cursor with the alerts' as a number, and it needs a new stored index |

**Test.** `OpenedCasesTest.aCaseThatIsOpenedFromAWeakAlertIsInTheFeed`, marked as a known bug.
