# *Release all* vouched for a flag that it never showed

**Found by** the developer (a model) who [mended *Approve*](approve-vouched-for-an-unseen-flag.md), by reading.

**How it showed.** A ring's middle account was flagged, and then the case's page was loaded. *Release all* said nothing of the flag, and its view passed it.

**Cause.** A fresh `seen` vouches for all that would make an old one out of date. Going through that list gave four things that no question showed.

| Vouched for | By | Fix |
| --- | --- | --- |
| Changed flags | *Release all*, *Reject all* | The preview has `flag_changes`, and the question shows them |
| Further cases | The same | It has `other_cases` |
| A withdrawn country, identifier or row | Every rejection | Files, timeouts and the preview have `evidence_changes`. `WithdrawnEvidence` works them out for the page and for the refusal alike |
| A lost exemption | *Release all clean*, and expiry | Such a timeout is not clean |

**Cost.** Reading a waiting transfer's file, a page of timeouts or a preview takes two more queries. That was not timed.

**Tests.** In Chromium, `ConsoleWarningsIT.releasingAllShowsAFlagOnTheMiddleOfARing` and `aRejectionShowsTheEvidenceThatWasWithdrawn`. `ResolutionRulesTest.aTimeoutWhosePayeeHasLostItsExemptionIsNotCleanToAnyView`.
