# Evidence that was back in force showed as withdrawn

**Found by** an independent tester (a model) of the latest fixes, on real nodes.

**How it showed.** A country was removed and put back. The transfer's file said that it had been taken off the high-risk countries.

**Cause.** [`evidence_changes`](release-all-vouched-for-an-unseen-flag.md) knows only that a thing has had another value, but was worded as how it stands.

**Fix.** It says that the thing has been changed. Saying how it stands would take a further query, which was not built.

**Test.** None: only the words changed.
