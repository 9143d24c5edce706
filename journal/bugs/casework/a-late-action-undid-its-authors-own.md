# An action on a case with no `seen` could undo its author's later action

**Found by** a reader (a model) who held the documents against the code.

**How it showed.** Ana closed a case as a false alarm, reopened it and confirmed fraud. A `reopen` of hers with no `seen`, which a proxy might have held up, then got 200 and undid the confirmation.

**Cause.** With no view, only colleagues' changes counted against an action.

**Fix.** As for [flags](a-late-action-cleared-a-new-flag.md), it gets 409 wherever it could be older than something that it would undo. The answer names the `seen` to send.
Refusing only what repeats a saved action was considered and dropped: the first copy may be the late one.

**Cost.** A program that sends no `seen` still takes, closes, reopens once and puts back once. For more than that, it must send `seen` or the header. Three of our own tests did not, and now do.

**Test.** `StaleViewsIT.anActionWithNoViewUndoesNothingThatItsAuthorMayHaveDoneLater`.
