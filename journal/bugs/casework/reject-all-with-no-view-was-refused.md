# *Reject all* with no `seen` was refused for a change that came before its transfer

**Found by** a reader (a model) of [the fix for releases with no view](a-release-with-no-view-passed-everything.md), which caused it.

**How it showed.** A case had two transfers. Between them, an account's row was corrected, and the second's alert rested on the corrected row. *Reject all* got 409, as if evidence had been withdrawn.

**Cause.** All the evidence of a batch was judged from the position of its earliest transfer.

**Fix.** Each premise carries the position of its own transfer. That takes no further query.

**Test.** `StaleViewsIT.rejectingAllWithNoViewPassesAChangeFromBeforeTheTransferThatRestsOnIt`.
