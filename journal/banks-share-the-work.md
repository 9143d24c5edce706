# Banks share the work

## The problem

In a trial, 28 of 58,593 innocent transfers were stopped. At peak that is 50,000 an hour, and only the hub's analysts could release them, though only a bank can ask its customer.

## A bank's release

It is the rule of expiry and late checks, with one part left out. They pay only what is *undisputed*: no stopping finding, no open case, and unopposed. A bank must be able to pay over its transfer's own alert, so for it the transfer need only be *unopposed*.
The standing, its precondition and the saving are the analyst's. The precondition also covers all rules, so a threshold that is lowered meanwhile cannot turn a bank's release into a request.
At first "all rules" left out those that are no number, such as `banks_resolve` itself. In 1 of 15 races on a running cluster, a release was saved just after that rule had been emptied. A change of any such rule now writes one further thing, which a read of all rules claims.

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

A feed's cursor stays good in a restore if it lies within the backup. This list's cannot, since a payment before it may have been resolved after the backup, and then waits again.

## Traced money

| Design | Verdict |
| --- | --- |
| Trace when a bank reads its feed | Each of 40 banks traces every report, and an item would change with later outcomes |
| Keep the result in the report's action | Actions outlive the retention, and evidence must not |
| **Trace when the report is made, and keep the result in its alert** | Taken. Reading costs nothing more. Money that moves on later is not followed |

The first version also gave the payee's own bank the reported payment from that list. A test of the retention caught it showing a payment that was forgotten.

## Pages and the report

A case stands at the first of its open alerts, and the indexes hold alerts. So a page that begins in the middle of an index meets later alerts of cases that earlier pages had. Scanning from the start each time would cost the offset. Instead each case on a later page is asked whether it has an earlier place.

The report stores nothing: an alert's verdict changes with its case, which has no list of days to mend. It finds its span by bisecting the feeds, and reads each alert and stop in it.
At first it read each transfer's alerts too, which cost 55 to 57 microseconds of processor time a stop. Without them it is 36 to 47 (200,000 stops in RocksDB, one thread of a busy machine, three runs each).
With 1,000 entries a question, the overview's total of 300,000 took 4.3 s before it looked at the time. With 200 it takes 0.7 s.

The retention's sweep jumped to the hub's list of stops, on the guess that the empty name sorts first. It does not, and a test showed the banks' lists left behind.

## What the calls cost

Five nodes on eight cores that were shared with other work, at a load of 27 to 113. All stops were payments to 5,000 mules, and a small bank had 200 of them. These are medians of 21 calls in one run, and of three for the report. No call took much under 20 ms.

| ms | 1,000 stops | 300,000 stops |
| --- | ---: | ---: |
| 100 of the small bank's waiting payments | 21 | 24 |
| The same of the large bank | 20 | 40 |
| A bank's release | 76 | 52 |
| A bank's flag | 99 | 42 |
| A report of a received payment, with its trace | 118 | 86 |
| The small bank's total | 19 | 21 |
| The hub's total | 21 | 674, for only 12,000 |
| 100 cases of the small bank | 29 | 44, but 4,236 at first |
| The second page of all cases | 38 | 340 |
| The small bank's timeouts | 22 | 497 |
| 1,000 strong alerts | 25 | 21 |
| The report | 64 | About 15,000, so five of six calls got 400 |

An analyst's filters by bank pass over the hub's lists, and only `/v1/waiting` has a bank's own. After 299,000 of the large bank's payments were ended, its first list got 503 after 8 s, and the median was 20 ms again.
A report over weeks at peak would need sums by day, kept as cases close.

## Reports from before format 6

They still count toward `reported` only once they are sent again. Saving them anew after the upgrade looks small, and is not sound. A report stands until a *later* closing, so one that was closed as a false alarm would stand again, and one that was confirmed would lose that.
Counting them in place needs an index on the payee's shard, built from the transfer's shard while checks run, and all nodes would have to begin using it at one position.
