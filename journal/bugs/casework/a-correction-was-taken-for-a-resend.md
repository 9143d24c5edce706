# An action that kept a case as it was got 200, and was not saved

**Found by** an independent tester (a model) of the fixes for [held-up changes](../api/a-change-held-up-in-the-network.md).

**How it showed.** An analyst's `put_back` was held up by a broken link. She read the case again and sent `take`, which got 200. The late copy then put the case back. So it went for 4 of 4 pairs of actions.

**Cause.** An action that repeated a case's last one was taken for a resend, even if its `seen` covered that one. So nothing stood above the late copy's view.

**Fix.** On a case, only an action whose author had not seen the first is a resend. A repeated closing takes the place of the first, so that one `reopen` still undoes a confirmation.

**Tests.** `HistoryTest.anActionThatRepeatsOneItsAuthorHadSeenIsNoResend` and `oneReopeningUndoesAConfirmationThatWasRepeated`.

**Measured** with the tester's script on five nodes, in one run: 0 of 4 corrections were undone.

**Cost.** The repeat shows in the case's history.
