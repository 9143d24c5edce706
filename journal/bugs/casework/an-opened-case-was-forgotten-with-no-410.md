# A reader missed a forgotten case that an analyst had opened, and got no 410

**Found by** an independent tester (a model) of the fixes to casework and feeds.

**How it showed.** The retention forgot a weak alert, and so its case, before a reader of `/v1/cases` was back. The reader got an empty page.

**Cause.** Only the cursor's alert number was compared with the cutoff, and it had long passed that alert.

**Fix.** From format 5 on, each opening leaves a key that is never erased. A cursor that a forgotten opening follows gets 410.
The cursor that the 410 names has a third part, the highest alert number among those openings. So has a new reader's.

A highest forgotten position was considered and dropped. Cases are forgotten in the order of their alerts, so going on from there would skip some that are kept.

**Cost.** One small key for each opening, which every page goes through. A full page now asks for opened cases too. Neither was timed. An export ends with status 1 if a case is opened and forgotten between two of its reads.

**Still open.** A case that was opened before the upgrade from 0.2.0 was finished has no such key, since 0.2.0 could not read it. No 410 tells of it.

**Tests.** `OpenedCasesTest.aForgottenCaseIsKnownToHaveFollowedACursorAfterItIsErased` and `CasePagesTest`.
