# The exporter skipped cases after a restore, and died under a retention

**Found by** an independent tester (a model) of connectors, with PostgreSQL on five real nodes. Kafka's export shares the code.

**How it showed.** After a restore, 200 of 201 cases never arrived, with exit status 0. And under a retention, an exporter that was
caught up ended for good with "has forgotten cases", when alerts came but opened no case.

**Cause.** The cursor of cases counts alerts. After a short page it stood at the cluster's last alert, beyond anything that the
target held and that could be compared with a restored cluster. After an empty page it was not stored at all, and fell behind.

**Fix.** Cases are read after the alerts of the same round, and only as far as those, with the new `through` of `/v1/cases`. Empty
pages move the cursor too. So the last alert vouches for the cases. A cursor that an older exporter left ahead is taken back to the
last case that the target holds, which sends Kafka nothing twice. If alerts are forgotten, it is taken back to the alerts.

**Tests.** In `ExporterTest`: `noCaseIsSkippedAfterARestoreThatTheTargetIsBehind`, `oneThatKeepsUpOutlivesARetentionInWhichNoCaseOpens`
and `aCursorOfCasesThatAnOlderExporterLeftAheadIsTakenBack`.

**Cost.** Alerts and cases are no longer read side by side; the effect on catching up was not measured. The exporter needs nodes of this
release, and an older one may not go on from its bookmarks.
