# Pages counted a colleague's warning as seen without showing it

**Found by** an independent tester (a model) of the console, in Chromium on five real nodes.

A page sends the position at which it was read, and the node takes all before that as seen. But each page chose for itself what to show.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An approver paid 30,000 over a note "do not release", because another note had followed it | The question had the last note only, cut to 120 characters. The transfer's file had only the last note of each case | The file has all actions on its cases. One function, `briefOn`, puts them all, uncut, into each question that resolves a transfer |
| *Release all* paid a transfer whose note was nowhere on the page. It also asked about three transfers, and released one | A case's page has the actions of one alert, and a case's file lacks objections and other cases | `GET /v1/cases/{id}/transfers` applies the bulk action's own rule, and gives all that was said. The question shows both |
| When the transfer's file could not be read, *Approve* asked with no payer or payee, and paid | The failure was swallowed | It is shown, and nothing is asked |
| *Release all clean* paid a timeout that its bank had rejected or returned, and one with a note | Neither counted against being clean | The first is an objection, and a release's precondition covers outcomes. A timeout with a note is not clean. Both hold for expiry too |
| A case was closed over a note that came after its page was loaded | Only releases looked for notes | An action on a case or an account that sends `read_at` is refused, also at its place in the log |
| After *Release all clean* the page left out those that it had passed over | The node counts only those that it still listed as clean | The page counts from the list that it asked about |

Reading the code showed the same fault on a transfer that has two cases, and on an account's page.

**Tests.** `ConsoleWarningsIT`, and in `StandingsTest`: `aTimeoutThatItsBankHasUndoneIsNotClean` and `aTimeoutWithANoteIsNotCleanUnlessThatIsOnACaseWhichWasClosedAfterIt`.

**Cost.** A harmless note also keeps a timeout from *Release all clean* and from a release by expiry, so a person has to release it.
A case's page makes one more call for each waiting transfer that it shows. The question before *Release all* reads 125 alerts a call, where it read 500.
