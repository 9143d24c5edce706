# A release that met a retention's cutoff paid a leg of confirmed fraud

**Found by** an independent tester (a model) of the core, on five real nodes with no fault. With `records` of 3 s it kept sending a release of a confirmed ring's leg.
Each got 409, and later 404. But in 3 of 24 rings the one that was under way as the cutoff passed got 200.

**Cause.** A transfer's standing is read in several rounds. The first found the transfer, and the last asked which confirmed alerts cite it, of a copy that had forgotten both by then.
The release was saved on the condition that no case or flag had changed, and none had.

**Fix.** The condition also asks that the transfer is still kept at the release's place in the log. No copy's cutoff is ahead of the log's, so all rounds then saw it whole.
Otherwise the call reads again, and gets 404. Single and bulk actions share that condition. Entries of earlier releases lack the mark, and replay as they did.

| Option | Why not |
| --- | --- |
| Fail the read when a copy has forgotten one of the transfers | The queue of timeouts begins with those that are next to go. Under a short retention it might never be read |
| Check every resolution in the ledger, with no mark | A replay of an earlier release's log would drop releases that it had acknowledged |

**A wrong guess.** [The earlier fix](a-leg-outlived-its-confirmed-alert.md) made alert and leg go at one moment, and took that for enough. A read is not one moment.

**Test.** `StandingsTest.noReleaseIsSavedOnceARetentionHasForgottenItsTransfer`.

**Cost.** 14 bytes in the log for each release or rejection.
