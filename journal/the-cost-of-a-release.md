# The cost of a release

## The problem

At full size, [releasing a clean timeout](releasing-clean-timeouts.md) took 6 to 9 ms of processor time, where a transfer takes one. It was spent in and just after the bursts, and so fed them.
One cluster of 33 + 6 machines fell over at 50,000 a second with the rule on, and then carried 60,000 with it off.

## Where it went

The shares are from profiles of that cluster while it shed load, on two graph nodes for the query loop and on ten nodes for the front loop.

| Cost | Share | Why it grew with the cluster | Cure |
| --- | --- | --- | --- |
| Looking for cases that cite the transfer | 35% of the query loop | Citations lie on their cases' shards, so a batch of under four asked all 240 about each transfer | `LatelyCited`: every node notes the ids that the log's cases cite, and asks only about those |
| Reading each shard's latest alerts instead, for a larger batch | 15% | Under strain a batch had four, and each of the 240 scans opened every file of level 0 | Deleted |
| Reading disputed timeouts again | It is in the first row. Once that was cured, it was 57% of 3 to 4 cores for minutes after a collapse | Each node put up to 200 to every shard, every two seconds | `Disputes`: they are read again only when the precondition of their last reading fails |
| An account's flags | 6% | It did not. But it took three scans, and a round of its own | One scan, in the same message as the account's history |
| Finding new timeouts | 3% | Every node scanned all its shards at any timeout | It scans the shards whose rows had one |
| Judging each batch's precondition | 9 to 12% of every front loop | All 39 nodes judge the small batches of all 33. Most of it was setting streams up, and hashing the names of all rules | Loops, and those hashes are made once |
| A transfer's outcomes | 7% of what was left, in a rehearsal | The scan's prefix was two bytes too short for the store's filters | An upper bound that lengthens it |

**Our wrong guess** was that the first two rows were all. The disputed ones are under one in a hundred, but they stay, and each costs over 2 ms again and again. That they made the 57% we infer from the cases and legs that were read beside it.

## What was not built

| Option | Why not |
| --- | --- |
| One log event for many releases | Each needs a position, an action and a place in the feeds anyway. The ledger's cost was for each batch, not for each release |
| A replicated summary of all accounts with a flag or a note | A note of any age counts, so it would have to be stored, or gathered from all shards at each start. It would save four questions of a release, which share their messages |
| Let the precondition alone say that nothing cites a transfer | One cited transfer in 300 would fail most batches of 400 |
| `RecentAlerts` as that summary | It lacks the cases that analysts open, and its minute is part of the format |

## Results

`bench/stall 6113 0.002 30000` holds all writers of five nodes for 2 s, at 30,000 a second. It ran on an idle virtual machine with 32 AMD EPYC cores, three times for each build, in turns.
The new build has the first two rows, the flags, the scan and the precondition, and also [the new rehearsal](rehearsing-the-bad-second.md). Both have the admission of `b670e946`.

| | `b670e946` | New |
| --- | --- | --- |
| Timeouts in the 20 s from the stall | 39,897; 38,637; 37,466 | 39,125; 36,590; 36,529 |
| The query loops in that time, s | 14.2; 14.2; 14.3 | 12.2; 11.1; 11.5 |
| The front loops, above the 20 s before | 5.3; 5.4; 6.6 | 3.8; 2.8; 3.7 |
| Released of those that had timed out a second after its end | 16,906; 14,757; 17,808 | 15,928; 14,833; 16,022 |
| The last of those, s after its end | 5.2; 5.0; 4.5 | 4.4; 3.8; 3.9 |

So five nodes took about 300 µs of their query loops for a release, in code that was still being compiled, where a whole transfer takes about 350. They gain little, since they have 60 shards and their batches were large.
Admission refused most of the stall's 60,000, so no run has had that many to release.

## What stands in the way

- What is left is flat. In a rehearsal, 58% of the query loop was reads of the store, which are about ten for a release, and a sixth was summing the standing up.
- A transfer from before its node's checkpoint, or older than the ids that `LatelyCited` keeps, still asks every shard. So does a backlog when the rule is first set after a restart.
- A group of disputed timeouts is read again about once a minute, when the ledger forgets the writes that its precondition needs.

## The heap of disputes

A review suspected that `Disputes` was neither bounded nor counted. It was bounded, at 65,536 timeouts, but not in bytes, and not in the heap's account.
Each timeout's precondition names about ten things, and two or three more for every case that cites it, of which there can be 32 on each shard. By our estimate that is 40 MB or more when full, which is all the slack of the least heap. No node was seen to run short.
It now draws on the account, up to an eighth. A group that finds no room is kept without its precondition, and so is read again at each of its turns, as all once were.
