# The console paid from stale pages, and paid a case that was not on screen

**Found by** an independent tester (a model) of the console, as two analysts in Chromium on five real nodes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| *Release* on a transfer's page or a row of timeouts paid 70,000 after a colleague had confirmed its case. A reload still said "Nobody has acted yet" | Only the case's page knew the position that it was read at, and only it showed the case's actions | Those two calls give `read_at`, the objections and the last action on each case. The buttons cannot be made without a position |
| A stale *Release all* paid two transfers after a colleague had rejected the third. *Confirm fraud* said "Its transfers stay stopped" after all were released | Only actions on the case made its page stale | A closing and a bulk action are refused if a colleague has resolved one of the case's transfers since. That is read from the resolutions since then, so it costs the same for any size of case |
| After the browser's Back, a dialog about "this case" stayed over another case, and released 150,000 | Dialogs outlived their page, and named nothing | They close with their page, and name the case or transfer, the count and the sum. *Release all clean* is held to the checks that had ended when it counted |
| *Release all* paid 500 and said "Not done". After a lost answer, the retry said "You released 0" though 4 went | The count was the sum of one try's answers | After any failure the count comes from the feed of resolutions. A problem also says how many its own call had resolved |

A release also names its transfer's position, since under a retention the id on an old page may belong to another transfer.

**Tests.** In `ConsoleStalePagesIT`: `aTransfersOwnPageKnowsWhatColleaguesDidToItsCase`, `aCasesPageKnowsWhatColleaguesDidToItsTransfers`,
and in `ConsoleIT`: `releasingAllNamesWhatItPaysAndEndsWithItsPage`, `aBulkActionWhoseAnswerIsLostCountsWhatItDid`, and the stall.

**Cost.** The question before *Release all* reads the whole case first. A program that sends `seen` with a bulk action gets 409 in
one more situation.

**Closed later.** A colleague's resolution of a case's other transfer was checked only at the read, so the two could cross within some milliseconds.
Since format 4 a resolution writes `CaseWork` for each of its cases, which a closing and a bulk action read. `PreconditionsTest` has that.
