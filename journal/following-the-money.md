# Reports, traces and banks' alerts

## The problem

An approved payment could not be marked as fraud, nobody could ask where its money went, and the receiving bank learned nothing.

## A report is an alert

Cases, queues, closings, cursors and exports all go by the numbers of alerts. Only the second design was built.

| Design | Verdict |
| --- | --- |
| A kind of case with no alert | It needs a queue, a state and a file of its own, and would be in neither `/v1/cases` nor the exports |
| The ledger gives a report the next number in the feed of alerts | Chosen. All the rest works as it is, and the payee's bank is told through its feed |

The price is a reason that no row has, which `audit` and the oracle must pass over. And an alert can now outlive its transfer under a retention.

## The trace

What a payment carries depends on all that reached its payer before, from any branch. So the flow must be played in the order of time, across accounts. Only the last design was built.

| Design | Verdict |
| --- | --- |
| Hop by hop | Wrong where money merges: a later hop can bring an account money before the payment that an earlier hop has already settled |
| In the order of time, asking for each account as it is reached | Right, but a round trip for each of up to 10,000 accounts |
| Play it on what is known, read all that was missing at once, and play it again | Chosen. The last play lacks nothing, and so is exact |

A stretch begins at 8 payments and grows eightfold, so an ordinary account costs little, and a hub is read only where it held the money. At a bound, the answer is played up to the first gap and no further.
`TraceTest` compares it with a walk through all transfers, one minor unit at a time.

## Long traces

The first version read the transfer of every edge in a stretch, with two scans for whether it is undone. Most accounts pass their money on in one or two payments, so most of that was wasted, and a bound ended wide traces at about 6,900 legs.
Now the flow is played on the edges' amounts, and a transfer is read once its edge has carried money. That lands in "casework: read only the transfers that carry a trace's money".

| `bench/follow_ups.py`, seed 9, scale 0.001, six shared cores, one run each: median and worst, ms | Before | After |
| --- | --- | --- |
| A large payment through a hub, 90 days, 133 legs | 152, 677 | 94, 148 |
| 20 million through a hub, 7 days, 4,100 legs | 586, 763 | 517, 637 |
| The same, 90 days | 1,813, 2,543, for 6,900 legs | 1,136, 1,454, for 10,000 |

So a trace that reaches 10,000 legs still takes about a second. On the asking node, replaying the flow is 37% of the query loop and the scans for undoings 24%. A play that resumes at its first gap would save most of the former.

Both runs had 1.9% timeouts, and the guess was that the traces caused them. The second run's figures by the second showed them in one stall of a second, after the traces had ended.
Making each other call by itself then gave 49 timeouts once, all waiting for the log, while feeds were read. Two runs on seed 23 had no such stall. The disk was shared with other work, but the cause is not known.

## A bank's alerts

An index by bank would need each account's row at the time of writing, which lies on another shard. So the feed is worked out when it is read, from the strong alerts and the rows' versions.
Under the graded policy those are about one transfer in a thousand. Under the strict one they are one in eight, and each bank that reads passes over them all.
