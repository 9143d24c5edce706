# Serving in two formats, and replaying six

**Problem.** With format 6, a node would have had three modes. A review (by a model) counted 50 tests of the format in 33 files, of which 22 only let a cluster run in format 4. Five known bugs lived in that mode alone.

## Options

| | For | Against |
| --- | --- | --- |
| Keep format 4 | 0.2.0 rolls straight to 0.4.0 | Each fix must be right three times, and only two of the modes are tested against a real release |
| Refuse folders of format 4 | Least code | Breaks the promise that all stored data opens |
| **The first entry that this release writes is of format 5** | The live code has two modes | A cluster in format 4 goes through 0.3.0, or stops once |

## The trap

`FormatHistory` gave `max(reached, WRITTEN.oldest)` as the format in force. So raising the oldest written format would have replayed every old log under format 5's rules.
That floor is now a constant of its own. The oldest written format counts only where something is written: entries, checkpoints and messages.

A second use hid in `MuleCheck`, where the backtest passed "the oldest format" to mean "mark no transfers". It would have begun to mark them with no exemptions known.
A third was `FormerNames`, which took "older than the newest" for "older than 5".

## Knowing that replay is unchanged

The stored clusters would not have shown the trap: their logs' tails have nothing that formats 4 and 5 apply differently. Two kinds of fixture now do.

- Killed clusters of 0.2.0 and 0.3.0, each with a backup and an archive. Under second approvals, 0.2.0 removed a high-risk country at once, and 0.3.0 held that back. Their alerts differ by it.
- Logs that a copy of 0.3.0 recorded while it ran its own tests, with a checksum of each entry's changes, and of the state at every 16th. There were 525 logs of 254,000 entries.
  A greedy choice kept all 197 combinations of format, proposal, event and request status in 242 of them, at 231 kB.

Each `LogRule` of formats 4 and 5 was then broken in both directions:

| Fixture | The trap | Broken rules noticed, of 22 |
| --- | --- | --- |
| The 242 logs | 28 differ | 15 |
| With three more, chosen from all logs and from 401 that were relabelled as format 4 before 0.3.0 applied them | The same | 18 |

Coverage by kinds was a poor guess for coverage of rules. The four that remain are both directions of `KNOWS_REPEATED_REQUESTS` and `SIGNS_DISPLACED_OUT`, which no recorded story reaches.

## A node that is upgraded too early

Beside 0.2.0 the greetings have no format in common. But 0.3.0 in format 4 greets with "4 to 5", and so does an empty node of 0.3.0 in a sound cluster, so no greeting can be refused for that.
A node therefore ends if it is ready and its ledger is still in format 4, which no leader of its own release would allow. 0.3.0 can open its folder again.

## What format 4 stored

Three of the marked bugs were about stored data, and would have outlived the mode.

| Gap | Now |
| --- | --- |
| A restore ended sessions with no item in the feed | Listed. Restores that 0.3.0 began are left alone, since all hosts must make the same ledger |
| A forgotten opened case gave no 410 | Replay writes its trace in any format, and a start adds it to stored cases. One that was erased already stays untold |
| An account's page searched only the last 1,000 old alerts | A start indexes them, once its checkpoint is past format 4. The first draft did so at any start. But a reader takes an indexed oldest alert to mean that all are, and a node that went back to 0.3.0 in format 4 would have left a gap after it |
| A trace misses a forgotten payment that was dated ahead | Stays. Format 4 noted no such payment, and doubting all of that time would make every trace incomplete for good |

The simulator makes such data by relabelling a new cluster's entries as format 4.
