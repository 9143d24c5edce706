# *Release all clean* paid the legs of a ring whose case was open

**Found by** a tester (a model), in a browser. `A>B 500`, `B>C 490` and `C>A 480` all timed out. The third raised the alert, and an analyst took its case.
The other two showed a green "Clean", and were paid.

**Cause.** A case was taken to have only the transfers that raised its alerts. Nothing stored led from a leg to an alert, and the
[legs that each copy remembered](known-fraud-was-called-clean.md) were those of confirmed alerts alone. The same mistake left earlier legs out of *Unresolved*,
of the CSV's actions, of *Reject all*, and of the test for whether a colleague had resolved one of a case's transfers.

## From a leg to its cases

Only the last was built. The figures are estimates, for `strict` rules at 30,000 transfers a second on 32 nodes, where a sixth raise an alert with about four earlier legs.

| Design | Verdict |
| --- | --- |
| Remember the legs of all alerts, as was done for confirmed ones | About 4 GB a day on each node, and read again after every start |
| The same as Bloom filters over blocks of alerts | Still over 300 MB a day |
| Read the alerts since the transfer at each release | Millions for a timeout that is an hour old |
| Walk the graph from the leg | Has no bound at a hub, and finds rings where the question is which one an alert cited |
| An index on the leg's shard | One question to read. But the alerts that are stored already would have to be sent between nodes in an upgrade |
| An index on the case's shard | Chosen. Each node derives it from its own alerts, old ones too. A reader asks every shard, as it did before |

The index was once turned down for its writes. Under graded rules only strong alerts have a case, so it now costs next to nothing. Under `strict` it is one more small fact for each earlier leg. That was not timed.

Its key has the case before the alert's number. A step towards a mule is cited by every alert of that mule's case, and the reader jumps over those.

## A case that opens between the read and the save

A precondition knew only of events, and an alert is none: it has a number, and no position.
This entry once called that race closed, and gave the cure's cost, although no commit had it and no test put an alert between a read and a save.
It stayed open through 0.2.0, and was [closed later](a-release-passed-a-new-alert.md).

## What is no objection

A transfer's own open case is none, since releasing that transfer is how the case is worked, and programs do so. Nor is the case's being open an objection to its own *Release all*.
A leg is still clean while the check of the transfer that will close its ring is running. Had the leg not timed out, it would have been approved.

**Tests.** `StandingsTest` holds the queue to a plain model, and has the races with events. `ResolutionRulesTest` has the rules, `EarlierCitationsTest` the upgrade, and
`ConsoleFaultsIT.theTimedOutLegsOfARingWaitForItsCaseAndAreResolvedWithIt` the story above on real nodes.

A cluster of `842b30a7` was also stalled until it listed eight timeouts as clean, five of them legs of open cases. Started on the new build, *Release all clean* paid the other three alone.
