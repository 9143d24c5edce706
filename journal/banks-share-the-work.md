# Banks share the work

## The problem

In a trial, 28 of 58,593 innocent transfers were stopped. At peak that is 50,000 an hour, and only the hub's analysts could release them, though only a bank can ask its customer.

## A bank's release

It is the rule of expiry and late checks, with one part left out. They pay only what is *undisputed*: no stopping finding, no open case, and unopposed. A bank must be able to pay over its transfer's own alert, so for it the transfer need only be *unopposed*.
The standing, its precondition and the saving are the analyst's. The precondition also covers all rules, so a threshold that is lowered meanwhile cannot turn a bank's release into a request.

| Doubt | Taken | Why |
| --- | --- | --- |
| Judge it as an analyst with no `seen` | No | She is not held to her own notes, and a bank may share an analyst's name. Her refusal also quotes the note |
| A timeout whose checks then found a ring | It counts as a hold | Its row says `review`, so `["review"]` would have let a bank pay a ring whenever the cluster stalled |
| A rejection over a note | Allowed | The bank can send the outcome `rejected` anyway, and a refusal would tell of the note |
| A flag or report of another's | Ownership is read first | The conflict's 428 and the 400 for a known phone both told of other banks' data |

## A bank's queue

| Design | Verdict |
| --- | --- |
| Filter the hub's lists of timeouts and alerts | Costs each of 40 banks the whole hub's stops. Kept only for what was stopped before format 6, which has no other index |
| Keep all that waits in each node's memory | Needs no format, but a hub that never resolves has a million more a day, and each start reads every stop |
| Index a stop, and erase that at its resolution | A backup is the stores cut at a horizon, which holds only while they grow |
| **Index each stop by bank, and remember the resolved stretches** | Taken. Two small facts for a stopped transfer, and none for an approved one. The queue of timeouts now walks its list with the same code |

## Traced money

| Design | Verdict |
| --- | --- |
| Trace when a bank reads its feed | Each of 40 banks traces every report, and an item would change with later outcomes |
| Keep the result in the report's action | Actions outlive the retention, and evidence must not |
| **Trace when the report is made, and keep the result in its alert** | Taken. Reading costs nothing more. Money that moves on later is not followed |

The first version also gave the payee's own bank the reported payment from that list. A test of the retention caught it showing a payment that was forgotten.

## Reports from before format 6

They still count toward `reported` only once they are sent again. Saving them anew after the upgrade looks small, and is not sound. A report stands until a *later* closing, so one that was closed as a false alarm would stand again, and one that was confirmed would lose that.
Counting them in place needs an index on the payee's shard, built from the transfer's shard while checks run, and all nodes would have to begin using it at one position.
