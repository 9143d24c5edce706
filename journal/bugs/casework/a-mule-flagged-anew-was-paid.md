# A mule that was cleared and flagged anew was paid, with no objection

**Found by** an independent tester (a model) of clients and connectors, in Chromium on five real nodes. Two payments to a mule were held, and its flag was removed.
While an analyst typed her reason for *Release all*, a colleague flagged it again. Both were paid.

**Cause.** A flag on the payee is an objection only if the check did not know of it. Any transfer with a `mule` alert was taken to have known, whichever flag that alert was about.

**Fix.** The check knew of the flag only if it has not been removed since the transfer.

| Option | Why not |
| --- | --- |
| Object whenever the flag's last event is above the transfer | A daily file that repeats its flags would object to every held payment, and say untruly that the payee was flagged since |
| Hold `seen` against the payee's flags | Helps only those who send it, and not on a page that is fresh |

**Test.** `StaleViewsIT.aMuleThatWasClearedAndFlaggedAnewIsNotPaid`.

**Cost.** One more seek for each payer and payee of a waiting transfer that an analyst reads.
