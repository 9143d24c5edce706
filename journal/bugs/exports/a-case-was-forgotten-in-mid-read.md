# A case that was forgotten in mid-read was skipped

**Found by** a model that read `CaseFeed.take`.

**How it showed.** In the simulator, a node whose messages were 20 ms late read five cases while a retention forgot them. It gave pages of four and of none, with no 410. A first test, which read through the leader with no delay, did not show it.

**Cause.** The cursor was checked against the cutoff only at the query's start, but shards hide what their own latest cutoff forgets. Rows and alerts show that by a gap in their numbers. Cases cannot.

**Fix.** After it has gathered a page, `Feeds` asks the ledger for the cutoff again, and answers 410 if that has passed the cursor. Mending only `take` would have missed a case that is forgotten before the shards list it.

**Test.** `ForgottenInMidReadTest`, which fails without the fix on each of its three seeds.

**Cost.** One more barrier for each page of cases that moves a cursor.
