# `audit` took the reports of two transfers for one that was raised twice

**Found by** an independent tester (a model) of backups and restores. Under a retention, a bank used a forgotten transfer's id again, and reported both as fraud. `audit` called the promises broken.

**Cause.** A report's alert ages from the report, and so outlives its transfer. `audit` told reports apart by the id alone.

**Fix.** Where the cluster forgets records, a second report is a fault only if the transfer that has the id now was saved before the first.

**Tests.** Two in `AuditTest`, one for each side.

**Cost.** One look-up for each id that is reported again. A true double report passes once its transfer is forgotten.
