# A transfer that the dialog named as spared was paid

**Found by** an independent tester (a model) of the console.

**How it showed.** Ana opened *Release all*, removed a payer's flag in another tab, and submitted. The payment that the dialog had listed as spared was paid.

**Cause.** Her own actions never outdate her view, and the call judged each transfer afresh.

**Fix.** *Release all* spares a transfer if a flag of its accounts was cleared, a request on it ended, or one of its cases was reopened or another dismissed, after the view.

**Test.** `WarningsIT.aPaymentThatWasListedAsSparedStaysThoughItsAuthorHasLiftedTheObjection`.

**Cost.** She has to reload to release it.

**A second way** stayed open at first: a check that ended in between let its transfer go, though the dialog had it as still checking. The preview's `seen` now says through which position all checks had ended.
Both the preview and the release take every later timeout as still being checked, as *Release all clean* does. So behind one long check, a timeout whose own has ended is spared too, and the dialog says so.
`LateChecksIT.releasingAllSparesWhatItsPreviewHadAsStillBeingChecked` failed before. It cannot hold a real check up, so it sets that part of the `seen` back.
