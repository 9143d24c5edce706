# Format 7: a register

Release 0.5.0 brings one format for all that it changes. It is not pinned yet.
Until `upgrade --finish`, the cluster runs in format 6 beside nodes of 0.4.0, and each item below must be blank or unused.

## What it holds

| Addition | For | What keeps it out of format 6 |
| --- | --- | --- |
| `Debt.shares` | [Storing the rules once](storing-rules-once.md) | `SharedPolicies`, unless the old layout would be too large to read |
| `Seen.dialects`, `FileTrail.dialect`, `LogRule.FORGETS_OLDEST_FILES` | [Imports that go on](bugs/files/imports-ended-for-good.md) | The rule |
| `LogRule.BOUNDS_REQUESTS_IN_BYTES` | [Requests that do not pile up](bugs/cluster/waiting-requests-slowed-every-outcome.md) | The rule |
| An upgrade's list of `submitters` does not count | [People on that list](bugs/api/an-upgrade-let-every-admin-add-transfers.md) | `Casework.submittersCount`. `Releases` holds the finish back |
| `BankAlerts.Scan.arrivalsAt` | Only one bank's arrivals travel | `BankAlerts.arrivalsAt` |
| `PaymentOutcome.keptMinor` | Returns and their charges add up | `OutcomeRules` |
| `OutcomeHistory.ofEarlier`, and the question `AllOutcomesOf` | Over 100 outcomes of one transfer | `OutcomeRules`, which saves no more before it |
| Only an admin answers a request to trust | Two analysts cannot trust a ring | `ApprovalRequest.barTo` |
| A request stores no effect, and ends once its outcome is saved. No outcome of the folder's token waits | The effect is worked out at the approval | `LogRule.OUTCOMES_WAIT_AS_ASKED` |
| `Thing.Remarks`, `LogRule.REMARKS_ARE_WRITTEN`, and the question `ReportsAgainst` | A release or false alarm does not pass a note, report or new flag | The rule, and `WarningSearch` |
| `LedgerState.bankMules`, `LogRule.BOUNDS_TOKENS_AND_MULES` | [Limits on flags and tokens](bugs/api/flags-and-tokens-had-no-bound.md) | The rule |
| `LogRule.GIVES_UP_STALE_TRANSFERS`, and a position in every batch of transfers | [A batch that lay in the network](bugs/cluster/a-cut-off-node-saved-a-transfer-again.md) | The rule |
| `LogRule.NOTES_FORMER_BANKS` | [A bank outlives its token](bugs/casework/a-bank-was-forgotten-with-its-token.md) | The rule |
| `LogRule.GUARDS_REPORTS`, and so requests on cases | [One name ends no report](bugs/casework/one-name-ended-reports.md) | The rule |
| `Action.Report.firstAt` | A report that is sent again keeps its verdict | `FraudReports` |
| `Alert.ofPosition` | Reports under a reused id have their own verdicts | `FraudReports` |
| The actions `DECLINE` and `WITHDRAW` on accounts | A no stays on the account's record | `ApprovalRequest.answeredBy` |
| `Approvals.Entry.isOnRecord` | A decline that no shard knows of is kept for good | `Approvals` |
| `Activity.maxAmount`, `QuietLegs.twins`, `QuietLegs.Found.doubtful`, `Screen.mayExceed` | A payment that is stored twice counts once | The mesh, which leaves them out of questions and answers |
| `Event.Numbered.side` and `isAlone`, `NameHolder.hearsay` | An account's own bank corrects another's issuer | `Claims` |
| `Evidence.passage` | [True sums in a sentence](bugs/checks/money-passed-on-was-explained-wrongly.md) | `Recorder`, and the mesh's format |
| `Edges.Band.forgottenThrough`, `MuleEdges.most` | [Shards leave out forgotten edges, and list a flagged hub's](ordinary-acts.md) | The mesh's format |
| `Oversight.RulesOf.orEarlier`, `CaseQueue.RowOf.bank` | Earlier values of rules, and a bank's own alert in a list | The mesh's format |

## What left with format 5

This release serves in formats 6 and 7, in the way that [format 4 was left](leaving-format-4.md): its first entry is of format 6. The ledger then lists the submitters, and the leader seats a sixth member.
The field names and the backup key need a command, and `upgrade --finish` still sees to both. Until then such a cluster's backups stay plain, so that its archive does not stop at the restart.

The refusals and second ways of working for format 5 are gone, with three messages that only earlier releases sent. What replays old logs or reads old data stays: `LogRule`, `Policy.inFormat`, `Indexes.ofStop`, a request's objections by sentence, and resends of what format 5 stored.
`LastReleaseIT` tells the releases apart by their versions. Until that was raised it started today's code for both, and took their answers for one release's.
The simulator makes data of formats 4 and 5 by relabelling entries.
