# Format 6: a register

Release 0.4.0 brings one format for all that it adds. It is pinned, so its layouts no longer change.
Until `upgrade --finish`, the cluster runs in format 5 beside nodes of 0.3.0, and each item below must be blank or unused.

## What it holds

| Addition | For | What keeps it out of format 5 |
| --- | --- | --- |
| `Policy.settlementsStand`, `Standing.Wanted.settlementsStand` | Checks take a settled transfer as paid, though it was rejected here | `Policy.inFormat`. It travels with each check's subject, so all nodes switch at one position |
| `Standing.isImported` | `pass_through` counts [twins](history-and-id-spaces.md) once | It is told only where `Wanted.settlementsStand` |
| `PaymentOutcome.paysMinor` | A second name for a settlement of a stopped transfer | `OutcomeRequest` |
| `LogRule.OUTCOMES_END_REQUESTS` | An outcome ends the requests to release its transfer | The rule |
| `Action.objections` | A release names what it overrules by ground, subject and position | `Overruling.isBySentence` |
| `Action.Verb.DECLINE` and `WITHDRAW`, `Approvals.Status.WITHDRAWN` | A no to a release stays on the transfer's record | `ApprovalRequest.keepsRefusals` |
| `LogRule.REQUESTS_WRITE_THEIR_SUBJECT` | A release does not pass a request that it has not seen | The rule |
| `Rules.texts` | Settings that are no number, such as `field_names` | `RuleRoutes`, `UpgradeRoutes` |
| `Placement.lost` | Declared losses, known to every later leader | `PlacementController` |
| A sixth seat in `Placement.seats`, and a log of four | [Going on after two faults](six-seats.md) | `ClusterConfig.firstNamed`, `Rebalance.Nodes.mayHaveSixSeats`, and that only `Placement.lost` empties a seat |
| `Numbering.Kind.BRANCH` | Two branches' accounts are told apart | `Identification` |
| `Grant.Role.SWITCH` | One token for all banks | `Misfit`, which keeps it out of the log |
| `Grant.Role.ARCHIVER` | A token that only copies the log | `Misfit` |
| `Archives.Note.Keyed`, `Archives.State.keyId`, `Label.plainThrough` | [Encrypted backups](encrypted-backups.md) | `Keying` makes no key before it |
| The questions of `Timeouts` | [Releasing clean timeouts](releasing-clean-timeouts.md) | Its rule, which only format 6 can set |
| `Fingerprint.origin` | Finding a payment by its message or instruction, and naming both in its final status | `Identification` |
| `PaymentOutcome.message`, `PaymentOutcome.Kind.RETURN_REJECTED` | A return that is itself rejected | `OutcomeRequest`, `OutcomeRoutes` |
| `Archives.Note.Remounted`, `Archives.State.forks` | [The original of a clone](a-clone-of-an-archive.md) | `Archiver` |
| A restore lists the sessions of a backup of format 4 | The feed of changes | `LedgerState.restoredInto`, by the format that the new cluster is made in |
| `Outcomes.Kind.ONLY_WEAK`, an approval in `Recorded.Timeout` and `SomeAlerts`, the message `Worker.OnlyWeak` | [A row before its weak alerts](stacking-the-small-cures.md) | `Worker` |
| The message `ComingNeighbours.Arriving` | A mule's new neighbour is read from its transfer's arrival | `ComingNeighbours` |
| `Event.Answered.withdraws` | The feed of changes tells a withdrawal from a no | `Approvals` |
| `Reason.FROM_MULE`, `REPORTED` and `PASS_THROUGH`, with the questions of `check.party` and `check.pass` | [Three more reasons](mules-that-pay-and-reported-payees.md) | They are off unless the rules set them, and `Rules.first` does so only for a cluster made in format 6. `Reason.alertedIn` keeps them out of a queue's questions |
| Five constants of `Rules.Field`, from `LARGE_RING` on, and `QuietLegs.calm` | Large rings, `pass_through` and released timeouts | `RuleRoutes` refuses them. `Rules.in` cuts a change's list of values, which has no tag, and on which a node of 0.3.0 would fail if it were longer |
| `Rules.ofReasons`, `Row.watchedReasons` and `ruled`, `watched` in `Alert`, `Finding` and `Citation`, and a second ending of a citation's key | [What a reason does](what-a-reason-does.md) | `RuleRoutes`. The rest is blank under rules without it |
| `Action.report`, `Alert.ofPayee`, `Versions.Owner.Payee` and `Kind.REPORT`, a seventh kind of entry in the account table | Reports that count against a payee | `OutcomeRequest`. The filter's files keep their version, since none has such an entry before |
| `Flag.TRUSTED`, `Versions.Kind.TRUSTED`, `AccountState.trusted`, the question `TrustedWith` | A treasury's own rings | `EntryFormat` for the flag, and `Policy.mayHaveTrustedAccounts` for the question |
| `LogRule.RESERVES_OWN_NAMES` | No sign-in is named `late_check` or `restore` | The rule |
| `Worklist.Stopped`, and the question of `Waiting` | [A bank's own queue](banks-share-the-work.md) | `Indexes.ofStop`, by the format in which the row was made, and `BankRoutes` |
| `bank` in `CaseQueue.Filter` and `TimeoutQueue.Scan`, and the questions `Belongs` and of `Census` | Pages, filters and the report | `CaseRoutes`, `ReportRoutes` |
| `Action.Verb.TRUST` and `DISTRUST` | Trusting an account past a note | `ActionRoutes` |
| `Alert.arrivals` | Telling the banks where reported money rests | `OutcomeRequest` |

## How an addition is checked

- `PinnedFormatsTest`: the bytes of formats 3 to 5 are unchanged.
- `RecordedLogsTest`: old entries have the effect that they had in 0.3.0.
- `LastReleaseIT`: real nodes of both releases agree.

None of them sees a new field inside packed bytes that no story sends, or a node that answers a question by a newer rule. Those were read for.

## What holds later releases to it

| File in `src/test/resources` | Has |
| --- | --- |
| `formats/6.txt` | Every record's layout |
| `stored/0.4.0.tar.gz` | A cluster and its encrypted backup, with rules that are no number, the three new reasons, a trusted account, a bank's queue and a rejected return |
| `stored/0.4.0-killed.tar.gz` | A log and an encrypted archive, with a withdrawn request, an outcome that ends one, and a report |
| `stored/0.4.0-exports.tar.gz` | A schema and topics. Those of 0.3.0 had not been stored, and were made now with that release |

They take 0.8 MB. Their tests start six more clusters, and merging the two tests of a stored backup saves seven.

No stored file has six seats, a released timeout, a branch's numbering, a bridge's topics or an archive in a bucket, and no log was recorded for `RecordedLogsTest`. Only their layouts are pinned.
`LastRelease` stays 0.3.0 until there is a format 7, since that is the release which today's nodes must run beside.

The first try failed in three ways, all in the tests. A restored cluster marks a queue's cursor, and gives the former `admin.token` an id. And a Kafka bookmark names its topics' ids, so the exporter rightly refused topics that the test had filled anew.
