# Reports that were sent again after an upgrade lost their verdicts

**Found by** an independent tester (a model) of the operator's tools, on real nodes that began with 0.3.0.

**How it showed.** The changelog says to send earlier reports again. Payments to a confirmed fraud were then approved, and those to a cleared shop were reviewed.

**Cause.** The copy was a new report at a new position, and only verdicts above a report judge it.

**Fix.** The copy names the position of the first, and the check and the oracle judge it from there. A copy that 0.4.0 saved is mended when the report is sent once more. Until `upgrade --finish` such a report is refused with that cause, since older nodes could not read the position.

**Test.** `RepeatedReportTest`, and `PartiesTest.aReportThatRepeatsOneFromBeforeFormat6IsJudgedByTheVerdictsSinceThat` against the oracle.

**Cost.** A field in format 7. None on a transfer's path. A report that is sent again reads the verdicts of two cases.
