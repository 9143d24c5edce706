# Behind a proxy, the console hid that a release may have been done

**Found by** an independent tester (a model) of clients and connectors, on real nodes. A release was saved, its answer was lost, and the proxy gave a page of HTML with 502. The dialog showed a JSON parser's error.

**Cause.** `api.js` parsed every error as a problem document.

**Fix.** An error that is none counts as no answer, so the dialog says that it is not known whether this was done.

**Test.** `ConsoleIT.aProxysErrorPageLeavesAReleaseInDoubt`.

**Cost.** None.
