# A false alarm ended a report that nobody had seen

**Found by** two independent testers (models), of the record and of the checks.

**How it showed.** A second reporter reported the same payment while Ana had the case open. Her false alarm got 200, and the payee's next payment was approved.

**Cause.** A second report of one payment raises no alert, and the closing looked only at alerts. It dropped every report from the standing of a case of reports.

**Fix.** Reports are warnings like any other. Only a case's first report is none against judging it. A report is no news to whoever confirms or rejects, or a busy case could not be closed.

**Test.** `WarningsIT.aFurtherReportOfTheSamePaymentStopsAFalseAlarmAndAnExemptionButNoConfirmation`.

**Cost.** A false alarm with no `seen` gets 409 once a colleague or bank has made a second report.
