# The cursor that a restored cluster named repeated opened cases

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** A reader of `/v1/cases` was one alert ahead of a backup. The restored cluster's 400 named a cursor from which it got again every case that analysts had opened.

**Cause.** Our [fix that added those cases](the-feed-lacks-cases-from-weak-alerts.md) gave the cursor more parts. Each part was refused by itself, and named nothing of those after it.

**Fix.** All parts are moved back to the backup first, and the whole is refused if that changed it.

**Test.** `CasePagesTest.theCursorToGoOnFromKeepsEachPartAsFarAsTheBackupHasIt`, which failed first.

**Cost.** None.
