# A stale false alarm passes over a bank's mule flag

**Found by** [the model of casework](../../a-model-of-casework.md), in one of about 1,500 stories on the mended code.

**How it showed.** Ana opened the case of the reports against an account. The account's bank then flagged it as a mule, with `POST /v1/flags`. Her false alarm from the old page got 200, and ended the reports. So it does on a ring's case. The same flag by an analyst's action gets her 409.

**Cause.** A case's index heard only actions. A flag that comes as a row has none, so it was in no case's standing. The standings of transfers and accounts do weigh it.

**Fix.** The index now reads each account's flags, and hears the rows of the log, imported ones too. `CaseFlags` keeps the last 16 new mules and lost exemptions. The case's file and its dialogs show them, and a false alarm or *Release all* from an earlier page gets 409.
It knows which flags are set, so a nightly file that repeats them outdates no page. That works in format 6. From format 7 on such a row also counts as a remark in the ledger, which closes the moment between an action's read and its save.

| Other option | Why not |
| --- | --- |
| Enter the row as if it were an analyst's action | It has no author or time. And in a large case, hundreds of flags would crowd notes out of the 200 that are listed, and so stop every bank's release |
| Make the index anew whenever one of its accounts is flagged | A nightly file would do that to every large case, and one whose accounts are flagged often might never be read to its end |

**Tests.** `WarningSearchTest.aRowThatChangesAFlagOfACaseIsNewsToAFalseAlarmButNoRepeatIs` and `WarningsIT.aBanksFlagStopsAFalseAlarmFromAnOlderPage`, which failed before.

**Cost.** A node's first read of a case asks one more question for each account. While flags pour in, a release in a large case is judged again more often. For each batch in the log, the front loop now asks whether it is packed, which every batch of live transfers is.
