# The client reported a release as refused, and its first copy paid later

**Found by** an independent tester (a model) of the clients, in three of three runs with a line that held packets for some seconds.

**How it showed.** After 0.4 s of silence `FollowUps.release` sent a second copy elsewhere, and gave its 409 as final. The analyst put the case back, the line healed, and the first copy released the payment.

**Cause.** All follow-ups counted as repeatable, since the cluster knows each when it comes again. That makes a second copy harmless after a success, but not after a refusal whose cause can end.

**Fix.** Releases, rejections and answers to requests are not repeated, as the manual says of changes. For the changes that are, a 403, 404 or 409 after an unanswered attempt ends in doubt.

**Test.** Two stories of `DoubtTest`.

**Cost.** A release at a silent node waits for it, for up to a minute.
