# The report's rows did not add up, and an export left out outcomes

**Found by** two independent testers (models) of the console, in a browser on five nodes. A payment that was rejected here and then settled counted as rejected, and money that an outcome had ended was in no column. A case's CSV had neither outcomes nor the notes on its accounts.

**Cause.** Both were written from the actions on transfers and cases alone.

**Fix.** A rejection counts only while the money has not moved. `ended_by_outcome` has the rest, so four parts add up to `held`. The CSV has a row for each outcome, and reads the case's standing as the page does, for the actions on its accounts.

**Test.** `ConsoleFiguresIT.theReportAndTheExportKnowThatARejectedPaymentWasSettled`.

**Cost.** Each page of a CSV reads the standing.
