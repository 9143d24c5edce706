# A rejection passed on evidence that had been withdrawn

**Found by** a reader (a model) of this journal, which admitted it. A country ceased to be high-risk, or an identifier was removed or exempted, and a rejection from an older page was still saved.

**Cause.** A view was compared only with actions, alerts and the flags of accounts.

**Fix.** `Premises` works out the rows that a transfer's own alerts rest on. A rejection with `seen`, single or in bulk, gets 409 if one of them has been given another value since.

At first that was judged only at the read, so a withdrawal between the read and the save passed. Now the rows are in the precondition, and the ledger judges them at the rejection's place in the log. Under format 4 only the sending node can, as the rejection leaves it.

**Cost.** Two more queries for such a rejection.

**Tests.** `StaleViewsIT.aRejectionPassesNoWithdrawalOfTheIdentifierInItsAlert` and `aRejectionPassesNoWithdrawalOfTheCountryInItsAlert`, and `StandingsTest.noRejectionIsSavedAfterARowThatItRestsOnWasWithdrawn`.
