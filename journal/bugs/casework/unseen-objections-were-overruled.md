# `despite` and second approvals overruled objections that nobody was shown

**Found by** two independent testers (models), one of the record of requests and one of the controls.
An analyst overruled a flagged payer, and the release also passed an open case that came later. The record said that she had overruled that too. An approval paid over such a case as well.

**Cause.** `despite` and a request for approval each stood for all objections through a position. An alert has no position, so its objection took the one announced before it.
A late alert on a quiet cluster then looked as old as what was shown. So did a case that was opened from an old weak alert.

**Fix.** Objections are named, and no longer ordered.

- `despite` is a digest of the objections in the 409, each with its date. It is still an integer.
- An approval accepts only objections that its request names, and that have not arisen anew. So a request from *Release all* now names its own open case.
- A weak case is dated by its opening, which puts an earlier view out of date.
- *Release all* and *Reject all* now refuse a view that missed a further case, as a single action did.

| Also considered | Why not |
| --- | --- |
| A position and a count of alerts in `despite` | They do not fit the 53 bits that JavaScript holds |
| Their sum | Nothing stores the count of alerts at an event's position |
| A position for objections from events alone | Cases are read later than flags, so a confirmation that was shown can lie above a flag that was not |

**Cost.** If one of several objections ends, the old `despite` gets one more 409. A waiting request that *Release all* of 0.2.0 made for a cited leg cannot be approved while its case is open: ask again.
While a copy on 0.2.0 answers for a weak case, a view can still miss its opening. The objection stands all the same.

**Still open.** An alert [between a release's read and its save](legs-of-an-open-case-were-clean.md).

**Tests.** In `ResolutionRulesTest`: `overrulingAFlagDoesNotCoverALateAlertThatNoEventPrecedes`, and the four after it.
