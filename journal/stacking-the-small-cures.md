# Stacking the small cures

## The problem

At full size and 60,000 a second, the median second timed out 0.17%, where 0.1 is allowed. Checks with many rounds caused 44% of the timeouts, and one slow peer 17%.
[No single cure](no-single-cure-for-rounds.md) had taken off more than a third, so each had been dropped. But late checks are of many kinds, so we built them all, and measured each alone and all together.

## The model

`SearchBenchmark` had no stalls, and made every old question urgent. Now each machine stands still for about 10 ms every 600, a writer has a notice about 3 ms after the asker, and urgency and early hedges have their budgets.
We fitted that to the trips at full size. The stalls and the writers' lag are guesses that give those trips, and the graph is a tenth as large, so **only ratios count.**
Each transfer draws its own stalls, apart from those of the mule filter's reads. That overstates the waits for the filter, since a real stall hits both at once.

The runs are on the new seed 50917 at scale 0.1, for 240,000 transfers after 80,000, with all six checks. Each cell is the mean and range of six draws of the delays. "bench: put switches on every cure of the steady tail" has the switches.

| Percent of transfers | Over 90 ms | Over 110 | Ring checks over 90 | Without only this one: all; ring checks | |
| --- | --- | --- | --- | --- | --- |
| None | 1.46 (1.26 to 1.55) | 0.33 (0.20 to 0.46) | 0.335 | | |
| A mule's new neighbour is read from arrival, as of an old notice, and no read is lost | 0.66 (0.54 to 0.80) | 0.14 (0.07 to 0.28) | 0.333 | 1.22; 0.113 | Kept |
| Of that, only that no read is lost | 1.41 (1.22 to 1.55) | 0.31 (0.20 to 0.46) | 0.335 | | Kept |
| The strong ring walk has a head start | 1.33 (1.13 to 1.41) | 0.31 (0.19 to 0.45) | 0.198 | 0.52; 0.224 | Kept |
| A weak ring's row comes before its names | 1.39 (1.17 to 1.47) | 0.32 (0.20 to 0.45) | 0.270 | 0.47; 0.156 | Kept |
| Pressed checks ask two copies at once | 1.39 (1.20 to 1.48) | 0.31 (0.19 to 0.45) | 0.285 | 0.46; 0.138 | Lost on machines |
| Answers are looked at as they come | 1.45 (1.25 to 1.54) | 0.32 (0.20 to 0.47) | 0.322 | 0.42; 0.115 | Lost |
| All | 0.41 (0.29 to 0.54) | 0.10 (0.04 to 0.25) | 0.113 | | |
| **The kept ones, and the last** | 0.46 (0.33 to 0.59) | 0.11 (0.05 to 0.26) | 0.138 | | |

So the model gives a factor of three, and a p99 of 81 ms for 95. Over 130 ms it says little: one long stall in the filter's reads times out hundreds, and the draws range from 0.017 to 0.19% without the cures and from 0.008 to 0.12% with them.
Questions rise from 6.1 a transfer to 6.5, and processor time by about 4%, both for the early walk.

## On 33 + 6 machines

All nodes changed their settings together every few seconds, at scale 0.25 and 60,000 a second. The hosts were busy, with a mean steal of 0.5 of a core, and each tenth more multiplied the timeouts by 1.8. So the first column is corrected for steal, and is good to about a sixth.
It was one run, and no answer was wrong. All rows but the first also had head starts in messages of their own, which is described below. The build still emptied its table of reads made ahead, in every row.

| | Seconds | Timeouts in a typical second | All timeouts | Mean ms after the notice |
| --- | ---: | ---: | ---: | ---: |
| None of the cures | 48 | 0.33% | 1.11% | 12.5 |
| **The kept ones** | 48 | 0.21% | 0.41% | 9.4 |
| And two copies at once | 24 | 0.23% | 0.52% | 10.2 |
| That, with three times its budget | 24 | 0.25% | 0.25% | 9.4 |
| The kept ones, with twice the urgent messages | 24 | 0.18% | 0.11% | 7.6 |

**The machines give a factor of 1.6, where the model gave three.** They have queues, and a fifth of their timeouts come from the log. The last column and the one before follow the steal of those seconds. No cure was tried alone there.

## What each cure is

**A mule's new neighbour.** We expected the ring searches to be the tail, and half of it was again the wait for the mule filter. About 35 times a second every node reads up to four links in a row, and all checks above that transfer wait.

- The owner now tells all nodes as the transfer leaves, at most every 20 ms. That is one trip through the log sooner.
- The reads are of reference data, which seldom changes. So they name the notice at which it last did, and wait for no writer.
- A trace of the model showed whole chains that were read after the notice, and not urgently, about every five seconds. The table of reads made ahead was emptied when full, with those still under way. It now drops the oldest.

**The early walk.** [It was left unbuilt](strong-searches.md#when-to-begin-and-the-short-cut) because a recent leg can make an account busy, and a void one must not. It need not be exact, though, if it only rules strong rings out.
A shard's answer at the base has more calm legs than the true one, and the recent legs are added as calm. That fails at hubs, where a score of recent legs would each take a question. But hubs are cached, so there the recent legs count, and the notice must find none void that counted.
If the walk finds a ring, that is weighed at the notice, beside the exact walk. A cluster that caches no lists gains nothing at its hubs.

| It begins, with all other cures | Questions | Ring checks over 90 ms |
| --- | ---: | ---: |
| **With the ordinary search's second round** | 6.49 | 0.113% |
| With its third, or its finding | 6.24 | 0.124% |

**The row before the names.** A ring that is found by keys and is not strong can only be weak, unless two 64-bit keys collide. So the row is known a round before the alert's evidence.

| Option | Verdict |
| --- | --- |
| Always record the row first, and read names in batches | Not built. A fifth of all transfers would take two records, and a client that reads alerts right after its row would often find none |
| **Only once the check has 65 ms left** | Chosen. The timeouts are the same. On nine nodes at 500 a second, 20 of 4,654 alerts came after their row |

The ledger treats such a row as it does a timeout: the check stays owed, so another node takes it over if the owner dies. The names are never urgent now, which by itself took ring checks over 90 ms from 0.123% to 0.113.
A mule's path cannot be put off, since the filter's links may really be stale. Nor is a row with any strong finding, so no case lags behind its row.

## What the late checks were waiting for

That run also logged every question of each check that timed out though its notice had come within 60 ms. With the kept cures those were 6,793. **We had expected them to be waiting for answers, and seven in ten had no question open.**

| At the timeout | Share | What we make of it |
| --- | ---: | --- |
| A question was open | 30% | Three quarters of these were the ordinary ring search's |
| The last answer came at 129 ms or later | 24% | Rounds too. The timeout is seen only at the next tick |
| It came between 115 and 129 ms | 16% | A verdict counted only when the next message to the leader was made, up to 9 ms after its check had ended |
| It came before 115 ms | 29% | The check waited for the mule filter, or its node stood still. The log cannot tell which |

Two changes came of that. **Neither was measured by itself,** and the shares above bound what they can gain.

- A verdict with under 15 ms left now leaves at once. Judging it by the time when its check ended would have saved the same timeouts on paper, with no row any sooner.
- The filter's reads are hedged outside the budgets. Those are earned by a loop's own messages, and the front loop sends little else. So it could hedge only 7% of them, where every check on the node waits for each.

## What lost

The switches' commit has these, and the next takes them out. `BalanceBenchmark` ran the real routing on 33 modelled machines, at 60,000 a second for 15 s, on seeds 21 to 26.

| In `BalanceBenchmark` | Timeouts, % | Busy cores | Thousand packets |
| --- | --- | ---: | ---: |
| As it is | 0.20 (0.11 to 0.31) | 58.3 | 93 |
| Head starts have messages of their own, which wait for no writer | 0.20 (0.09 to 0.34) | 58.4 | 93 |
| That, and two copies at once, in place of a hedge after 5 ms | 0.18 (0.10 to 0.27) | 58.9 | 96 |
| That, with two and a half times the budget | 0.22 (0.10 to 0.32) | 62.3 | 113 |
| The second row, with ticks and rests half as long | 0.24 (0.16 to 0.39) | 62.0 | 114 |
| The second row, with them half as long again | 0.24 (0.16 to 0.43) | 57.1 | 85 |

- **Two copies at once** gain a tenth in both models, and nothing that shows on machines. Within one budget it covers half as many messages as the hedge after 5 ms, and a larger budget costs packets.
- **Messages of their own** should spare a head start the wait for a writer or a disk that a neighbouring question needs. On machines only 2% of messages spent over 6 ms at the answering node. The model has no disk, so full size might judge otherwise.
- **Answers as they come.** The search tried each slice for a join, and ended without the round's slowest group. That gained a fiftieth. We suppose that most joins need both sides' new edges, or come from known legs.
  Letting a thin side go on at once was not built again: [asking ahead](no-single-cure-for-rounds.md#asking-ahead) already gains as much.
- **Tracing a chain after its row** was not built. Flows were under 1% of the slowest 0.3%.
- **Urgency by rounds so far and by a round's width,** in place of one step for hurrying, left the whole at 0.41%, and took ring checks from 0.113% to 0.145.

### A tick that follows the round trip

On the tunnelled network the tick of 4 ms is the best of the three above, so one that follows the network would not move it. We also modelled a hub's: a round trip of 0.1 ms, no tunnels, commits in 2 ms and hardly any steal.

| Tick, with rests in proportion | Verdict: p50; p99 ms | An ordinary trip: p50; p99 | Busy cores | Thousand packets |
| --- | --- | --- | ---: | ---: |
| 4 ms | 14.6; 52 | 6.1; 19 | 47.0 | 78 |
| 2 ms | 13.3; 41 | 4.4; 14 | 48.4 | 95 |
| 1 ms | 12.8; 37 | 2.8; 12 | 52.2 | 146 |
| 0.5 ms | 12.7; 35 | 2.0; 12 | 57.2 | 221 |

No tick timed out over 0.007% there. So a tick of 2 ms would take 11 ms off a p99 that is a third of the deadline, for 3% more processor. **Not built:** it cures no timeout, and we have no such network to check it on.

## How we know that it is exact

`HeadStartTest` compares strength with the oracle, with recent and void legs at every place, with and without cached lists. It fails any read above the base, and any word of a weak ring that turns out otherwise.
We broke the early walk in three ways, and it failed each time: no look for voids, no recent legs beside a shard's answer, and none in a cached list.
Nine real nodes with cached lists decided 25,000 transfers of `meridian` at scale 0.002. `bench` checked 300 approvals by its separate search, and `audit` judged 6,000 rows again, with no wrong answer.
