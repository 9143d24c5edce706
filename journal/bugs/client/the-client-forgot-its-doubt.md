# The Java client could call a saved transfer refused

**Found by** an independent tester (a model) of clients and connectors, by reading. Each was shown by its test before it was fixed.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With `text/xml` or a charset, a line that an earlier attempt may have saved kept its 429 | The client knew two of the content types that a node answers line by line | It looks at the answer alone |
| A proxy's 502 ended a transfer's call, with no resend | No node says 502 | It counts as 504 does |
| After a proxy's 503, a transfer could end with 429 or 503, "not saved" | A node says 503 only of what it has not saved, but a proxy says it of a broken connection too | A 503 that is no problem document leaves doubt |

**Tests.** `DoubtTest`: `linesAreInDoubtUnderAnyContentType`, `aProxysErrorMayHideASavedTransfer` and `aNodesOwn503LeavesNoDoubt`. The proxy was also run before five real nodes.

**Cost.** A transfer that a proxy never passed on may end with 504.

**What the fix missed.** An independent tester (a model) of this fix killed the node behind one of two proxies. That proxy's 502s came fastest, so it got nearly every try, and transfers ended with 504.
A 502 now shuns its sender as a 503 does. Test: `DoubtTest.aProxyWithNoNodeIsShunnedThoughItAnswersAtOnce`.
