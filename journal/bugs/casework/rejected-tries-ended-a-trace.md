# A mule's rejected tries ended a trace

**Found by** a developer (a model), who looked for the smallest story in which a trace's limits on reading end it before 10,000 legs.

**How it showed.** In the simulator, an account paid the money on 200 times, and each payment came back. The trace stopped there with `limit`, and lacked the one payment that stood.

**Cause.** A play guesses that an unread payment stands, so the first one took all the money and no other was read. Each payment that had come back cost one of the 120 rounds.

**Fix.** For an account of which so many payments have come back, as many more are guessed to have. A run of them takes rounds by its logarithm.

**Test.** `TraceTest.followsTheMoneyPastHundredsOfPaymentsThatCameBack`, which failed first.

**Cost.** For each payment that came back, a round may read one transfer too many. The bound of 50,000 transfers stays, since a trace must not delay decisions.
