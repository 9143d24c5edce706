# Under second approvals, one analyst ended an account's reports

**Found by** the developer (a model) who made [a second name the default](../../a-second-name-is-the-default.md). It stood as a known issue.

**How it showed.** Two banks had reported an account, and payments to it went to review. One analyst's false alarm let them pass again, though removing a mule flag needed two names.
Asking what else a check reads of a case showed a second way. One bank's report counts only while it is confirmed, so a reopening ended that protection too.

**Cause.** `Guard` had all verdicts as one analyst's job, "since it pays nothing that waits". But `reported` reads them.

**Fix.** From format 7 on, a false alarm on a case of reports waits for a second name, and so does a reopening that undoes its confirmation. The ledger tells such a case by its id. A reopening names the confirmation that it undoes, in a field that actions had already.

- The approval is weighed on the case's standing, as a release's is on its transfer's. A report that came after the request refuses it, whatever the second name was shown, or that report would end on one name's word.
- Any other verdict overtakes the request. A colleague's taking of the case does not, since the approver may well take it.
- With `resolve`, the releases that one name may make are made, and only the closing waits.

| Other option | Why not |
| --- | --- |
| Close the case at once, and let only the end of its reports wait | A case would have two states, and the check, the oracle and the audit would each need the second |
| A second name for every reopening of such a case | Reopening a false alarm restores a protection, and should not wait |
| Record a decline on the case, as on transfers and accounts | Every action on a case but a note counts as a change of its state. The ledger's last 1,000 requests remember it, and asking again needs two names again |

**Tests.** `PartiesTest.underSecondApprovalsOneNameEndsNoReport` and three in `TwoNamesIT`, which all failed before. The model of casework now demands the second name too. The same developer changed it, so that rule is not an independent one.

**Cost.** Such a closing answers 202. Nothing changes on a transfer's path.
