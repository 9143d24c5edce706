# One `reopen` that reached two nodes at once counted twice

**Found by** an independent tester (a model) of the core, with no fault.

**How it showed.** A case had a confirmation and a later false alarm. Two copies of one `reopen` undid both, and the confirmed fraud was released.

**Cause.** A resend was looked for only in the history that was read before the save. In the log, only a colleague's action clashes.

**Fix.** An action on a case rests on the `Premise` that nothing but notes was done to the case since that read. The copy that loses lapses, reads
again, finds its twin and answers with that. Changing what clashes would have been shorter, but `counts` is worked out at each read, so
old histories would have changed.

**Test.** `StaleViewsIT.oneActionThatIsSentToTwoNodesAtOnceCountsOnce`.

**Cost.** Checkpoints hold [hashes of the last minute's changes](../api/a-change-held-up-in-the-network.md).
