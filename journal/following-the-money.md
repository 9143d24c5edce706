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

## Traces that reach the bound

A trace of 10,000 legs still took over a second. We logged its rounds. It has about 18, and reads 13,500 transfers and 10,000 stretches, most of them in three rounds. The last ten rounds read little, and each plays all 10,000 legs again.
The asking node's one query thread did two thirds of all the work, since it is its own home for three shards in five. Two of the five nodes did none.

One cluster had a switch for each change. Nine traces ran under each setting in turns, beside 500 transfers a second: seed 9, scale 0.001, six shared cores, the quick compiler. Three more, without traffic, gave equal answers under all settings.

| Medians, ms | The call | The asker's query thread | All query threads |
| --- | ---: | ---: | ---: |
| Before | 1,215 | 778 | 1,154 |
| A leg keeps what its two accounts paid next, and has half as many objects | 1,010 | 678 | 977 |
| Questions that do not fit home's window go to the other copies | 1,190 | 674 | 1,242 |
| The look for a transfer's outcomes uses RocksDB's filters | 1,094 | 725 | 1,049 |
| All three | 931 | 504 | 988 |

The second gains no time by itself where five nodes share six cores, and costs 8% for messages. It takes work off the one thread that bounds a trace, so nodes of four cores or more keep it. [Others do not](#the-stall).
The third was an accident of layout: filters serve prefixes of ten bytes, and that table's has eight. The two high bytes of the position now make up the rest, so nothing stored changes. Checks ask the same question of their evidence.

| Not built | Why |
| --- | --- |
| A play that resumes at its first gap | It needs a copy of the flow's state, or a way to undo guesses, and still repeats all after the earliest gap. Half of a play's time was looking up what came next, which a leg can simply keep |
| Playing on the edges' keys, without waiting for names | It would halve the rounds, but needs a new question, which a node of the same format would not know |

Our first version of the first change added objects. The asker's collections then paused it for 45 to 70 ms, seven times in one run, on a busier machine. The second version had one such pause.

What is left is three seeks and one block to unpack for each leg. With 18 cores the median is 0.5 to 0.7 s. The slowest of those 30 traces took 1.6 s. It was among a new cluster's first wide ones, so we suspect the compiler, but did not show it.

## The stall

Both runs of the first table had 1.9% timeouts, and the guess was that the traces caused them. The second run's figures by the second showed them in one stall of a second, after the traces had ended.
Making each other call by itself then gave 49 timeouts once, all waiting for the log.

So we ran a probe beside the nodes: a process that syncs 100 bytes of a file of its own every 20 ms, which takes about 1 ms, and notes when it wakes late. The nodes logged their pauses.

| Run | What it showed |
| --- | --- |
| The same build and seed, `cf9f352a` and 9, as far as that build has the calls | 7 timeouts in 30,000, and no stall. So neither the seed nor those calls make it |
| A minute of wide traces, one after the other | 1 timeout |
| Scale 0.05 | 923 timeouts in five seconds, before the wide traces. Of the run's timeouts 95% waited for the log. No node paused for over 21 ms, and none left a file of any size from that time. **The probe's own sync took 107 ms** in the first of those seconds |
| Deleting 26 GB beside the probe | No sync over 20 ms. We had suspected the discards after an import |

Five members on one machine share one disk, so when others' work slows it, no majority is quick and a new leader cannot help. That fits all that we know of the first stall, but there was no probe then.

Two of four runs on six cores also had one second of about 85 timeouts beside wide traces, while the copies shared them. The two runs before that change had none, and the probe showed nothing.
We looked into one: the whole second was slow, and four nodes collected garbage in it while five query threads were busy. So "reads: share a wide query only among nodes with cores to spare" takes the sharing back there.
**We could not show that this helps.** Both runs after it met a machine at a load of 150 to 210, where the first had decisions of 120 ms before any trace. Their traces at the bound took 2.0 and 1.8 s, and 6.9 and 1.4% timed out.
The three runs before it had medians of 1,032, 1,069 and 865 ms, and the first of those is in the manual.
The run on 18 cores had one such second too, with no long pause. **Its cause is not known.**

## A bank's alerts

An index by bank would need each account's row at the time of writing, which lies on another shard. So the feed is worked out when it is read, from the strong alerts and the rows' versions.
Under the graded policy those are about one transfer in a thousand. Under the strict one they are one in eight, and each bank that reads passes over them all.
