# An action with a stale `seen` undid its author's later action, or a later flag

**Found by** an independent tester (a model) of changes that get no answer, on five real nodes with no fault.

**How it showed.** A second copy of a `reopen` undid the confirmation that its author had made since, and the fraud was then released with no objection.
A resent `unflag_mule` cleared a flag that had come through `POST /v1/flags` in between, and a payment to the mule was approved. Each 3 times of 3.

**Cause.** `seen` was held only against colleagues' actions. The author's own were passed over, and a flag from reference data or an import is no action.

**Fix.** A new action with `seen` is refused by any change above it, unless the last one is its twin, which is then the answer. The one exception is the author's
own `take` before a closing, which programs send from one view. For an account, a flag that no action explains counts too (`AccountChanges`), and the `seen`
of `/v1/neighbours` covers it. The ledger also holds the premise against the flags that it keeps, for one that lands between the read and the save.
Which saved actions count is worked out as before, so old histories read the same.

Answering a resend with its twin, as the tester proposed for flags, would have left a first try from an old page free to clear the newer flag.

**What this left** was two [races between the read and the save](actions-crossed-imports-and-resolutions.md).

**Tests.** `StaleViewsIT`: `aCopyOfAnActionUndoesNothingThatItsAuthorDidToTheCaseLater` and `aStaleActionUndoesNoLaterFlagWhoeverSetItAndHowever`.
`ConditionsTest.aPremiseFailsIfItsAccountIsFlaggedAsReferenceDataAlsoAfterACheckpoint`.

**Cost.** One new question between nodes, and nothing stored changes. A program that sends two actions with one `seen` gets 409 for the second, and so does one
that sends `seen: 0` for an account flagged by an import. `StoredClusterIT` lets an account's `seen` be higher than the older release gave it.
