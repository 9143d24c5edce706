# A node that woke repeated a refusal of stamps that had ended

**Found by** the simulator: seed 487 of `ArchiveTest`. A restored cluster's simulated clocks start over, so its stamps stand ahead for a while.

**How it showed.** A node's front loop stood still across the end of that time. It then answered a transfer without `time` with 429, though stamps had been possible for 2 s. Nothing was lost.

**Cause.** Ingest held such transfers back by its own ledger's word, and that ledger had not caught up.

**Fix.** A request that leaves in one batch goes to the log, which judges it. One that takes several batches is still held back, since a later line must not be stamped before an earlier one's resend. It can still meet this refusal.

**Test.** `ClocksTest.aNodeThatWakesAfterARefusalOfStampsHasEndedDoesNotRepeatIt`.

**Cost.** While stamps are refused, those transfers take room in the log.
