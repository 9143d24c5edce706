# Three feeds skipped items with no 410

**Found by** an independent tester (a model) of storage, for the strong alerts and a bank's alerts, in three of four runs under a short retention. It read the same in the feed of outcomes.

**Cause.** They compared the cursor with the cutoff only before they read the shards. The feed of cases had been mended for just this, by a method of its own.

**Fix.** That second look is now `Inquiries.unlessOvertaken`, and all four feeds use it.

**Test.** `ForgottenInMidReadTest` runs its story for both feeds of alerts. That of outcomes has no test of the race.

**Cost.** One more trip through the log for a page that moves its cursor.
