# A transfer outlived the case that cited it, and was paid as clean

**Found by** an independent tester (a model) of the core, whose checker flagged 3 of 51,184 releases in an hour's soak under a retention of 8 minutes.
In the two that it examined, *Release all clean* had paid a leg of a ring whose case nobody had touched. Both legs were among the oldest kept. It had no script, and the simulator then showed the bug at the first try.

**Wrong guess.** The tester thought that the transfer was forgotten between the read and the save. A precondition already refuses that.

**Cause.** A cutoff forgets the transfers through the first unfinished check, but all alerts that there were at that time. Some of those name later transfers, which are kept.
Such a transfer had no citation left, and so no objection. The gap is as wide as the slowest check was late.

**Fix.** From format 5, a cutoff records how far the log had been announced when its alerts were counted. A transfer through that position has an objection, which an analyst can overrule. We first added it beside confirmed fraud too, which `HardSearchesTest` refused.
A cutoff that comes between the read and the save outdates the read.

**Option left.** Keeping those alerts needs a cut with no alert on one side and its transfer on the other. With checks that end out of order there may be none.

**In format 4** a mark does not say how far the log was announced. We looked for another bound, found the three below wanting, and left the bug open. That overlooked that no bound is needed:
a forgotten alert's citations [stay on disk](a-leg-outlived-its-confirmed-alert.md) while its transfer is kept. The reader got them, and dropped them because their case was gone. Such a citation now gives the same objection.
Only those of a case from a weak alert were erased sooner, and now stay as long. Any that a node of 0.2.0 has erased are lost.

| Option | Why not |
| --- | --- |
| Take the last position before format 5 as the bound | Every hold from before the upgrade would have an objection, so bulk releases and expiry would stop for them |
| Take the first kept alert's or row's `announced_through` | After a quiet time that is a fresh transfer, which would be objected to falsely |
| Forget no alerts by such a mark | Alerts would stay for up to twice their retention |

**Tests.** `ForgottenAlertsTest`, which failed first, and `StandingsTest.noReleaseIsSavedAfterAlertsThatMayCiteItWereForgotten`. For format 4: `ForgottenAlertsTest.soHasOneInFormat4`, `SweepTest` and `StandingsTest.aLegOfAForgottenCaseIsNotCleanThoughTheCutoffDoesNotSayWhatItsAlertsWereAbout`.
The simulator's `ForgetsWhatIsDue` now lets a citation stay while its alert's transfer is kept, as it did for strong alerts. On five real nodes in format 4, beside hard searches, the release got 200 before and gets 409 now. The soak was not run again.

**Cost.** One more number in each mark and cutoff. Transfers that are past their retention are no longer released in bulk or by expiry, unless no alert was forgotten with them.
