# While a shard stalled, casework denied a decision that the bank had been told

**Found by** an independent tester (a model) of the clients, on eight real nodes with the three copies of one shard paused.

**How it showed.** A bank got `review` with `timeout`. The transfer's file showed no decision, and a rejection got 409, "neither held nor in review".

**Cause.** A timeout's row is only in the ledger until its transfer is announced. Casework reads only the shard.

**Fix.** While such rows wait, a transfer with no row on its shard gets 503, as the feed of decisions does.

**Test.** `StalledCaseworkTest`. **Cost.** Such a transfer's file and actions wait for the stall's end.
