# Reads are bounded by their size

## The problem

An independent tester (a model) of the limits had forty banks ask for ten alerts each, and two or three of five small nodes ran out of heap. Every bound of a read was a count, and a report's alert can be a thousand times the usual size.
The same holds for a change of rules, and less so for an action with a long reason.

## The options

| Option | Verdict |
| --- | --- |
| Reserve the worst case for each call | A page of 1,000 changes would reserve 400 MB, and always be refused |
| Run only a few queries at once | A stalled shard would then hold up every read, and the releases that depend on them |
| Measure what the thread allocates | It counts garbage, and the simulator could not replay it |
| Make the heavy part travel only where it is needed, end pages by size, and charge the rest to the heap's account | Chosen |

None but the last was built.

## The design

A value's *weight* is three times its encoded size. That is an estimate, and we did not measure it against the heap.

| Where | Bound |
| --- | --- |
| An alert | It loses its arrivals as it is read. A bank's feed asks for that bank's, from format 7 on |
| One scan of a shard | 512 KiB, and at least one item |
| One message of answers | 8 MiB. The asker puts the other questions again, as it did for a frame that was too large |
| One merged page | 12 MiB, once it has an item that is sure to be the first |
| One query | No more than it leaves free in the account, and 256 KiB in any case until [all together](bugs/overload/thousands-of-small-reads-overdrew-the-heaps-account.md) hold 8 MiB. Beyond that it gets 503 |

A query is charged for the answers of its present round, and for up to 16 MiB of earlier ones. We first charged it for all, and thought half of the account ample.
Within the hour an independent tester (a model) had a bank's feed refused for good on a small node: its search passed over 40,000 alerts of other banks, kept none, and began anew with each call. `QueryMemoryTest` has that.

## Cost

Each answer to a query is encoded twice more, and each scanned item once more. Checks and their questions are not weighed. [Later](the-ways-against-0.4.0.md#weighing-a-querys-answers) one of the two went.

## What is left

- One answer that is no scan has no bound of its own. A transfer's file holds its whole history.
- A reader still decodes a report's arrivals before it drops them.
- In format 6 a bank's feed gets all banks' arrivals, so many calls at once can get 503.
