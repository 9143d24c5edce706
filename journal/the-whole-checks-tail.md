# The tail of the whole check

## The problem

At full size, checks with many rounds caused over four fifths of the timeouts. Our benchmark judged rings and flows one at a time, and its figures were for `strict`. It had no mule
check, and nothing in it happened beside anything else. So we did not know which kind of check is late under the default rules.

`SearchBenchmark` now plays one node in one modelled time: entries every 4 ms at 60,000 a second, notices, all three checks of its share of the transfers, and the reads of its mule filter.
Reference data lies in a real store. The model has the mesh's settings of `842b30a7`: a tick of 8 ms, urgency from an age of 30 ms, early hedges from 35. It has no queues and no lagging writers.

**The model is too slow.** It gave 0.23% timeouts where 33 + 5 machines with as much data had 0.03%, so only its ratios count. Unless a row says otherwise, figures are one run on seed 7311 at scale 0.1,
for 200,000 transfers after 60,000. The seed is the one we tuned on, since there was room for one graph. Counts and modelled times repeat to about 2%, but 0.01% is only 20 checks.

## What was late

| Before | Slowest 0.1%, from 136 ms | Slowest 0.01%, from 155 ms | 0.1% with most rounds, from 7 |
| --- | ---: | ---: | ---: |
| A mule check that waits for the filter | 73% | 28% | |
| No ring | 10% | 38% | 13% |
| A weak ring, last waiting for its names | 9% | 19% | 16% |
| A weak ring, last waiting for the strong walk | 2% | 9% | 45% |
| A strong ring, path or chain | under 1% | 4% | 20% |

Each trip through the log counts as a round. **We had expected long ring searches, and the largest part was checks with a single question.** About 40 times a second a mule gains a neighbour. Every node then reads that
account's customer, identifiers, holders and their accounts, in up to four rounds, and each check above that transfer waits unless it has found a path. So some such read is nearly always under way. That grows with the rate, and may be why
full size at 30,000 blamed mule checks for only a tenth of the late ones.

## Mule checks

| Each row includes those above | Mean ms | Over 90 ms | Over 110 | Questions | Bytes |
| --- | ---: | ---: | ---: | ---: | ---: |
| Before | 54.3 | 9.1% | 1.88% | 0.87 | 69 |
| The filter joins reads that are under way, checks look again every 3 ms, and a head start | 47.0 | 2.6% | 0.20% | 0.78 | 322 |
| The reads for a new neighbour hurry | 37.5 | 0.14% | 0.009% | 0.78 | 322 |
| All but the head start, for 100,000 transfers | 44.2 | 0.35% | 0.020% | 0.87 | 68 |

The reads already began when the transfer was saved. But if an answer had not come by the notice, the filter asked again and waited for that second answer, level after level. And each read was a new job, so none ever grew old
enough to skip the tick. Hurrying them costs about 0.13 urgent questions a transfer on 33 nodes.

**The head start only fetches the payee's edges**, if there are at most 128. The search runs at the notice, on those and the recent legs that are not void. A probe at the base would not do: the neighbours change between the base and the transfer,
and only the keys can tell whether a new one is among them. Amounts and times come too, and answer the strong search's two questions about the payee. The model cannot show what we expect most from it: the check no longer waits for another node's writer or filter.

Under the old admission it tipped two stories of overloaded writers over their 0.1% of timeouts, to 0.101 and 0.21. We suppose that waiting for writers had been slowing admission by accident. The rebuilt admission passes both.

## Ring searches

We traced the searches with five round trips or more. **Nearly nine in ten find no ring, and most of those have one thin side**: a few quiet accounts that go down a leg a round, while the other side is a hub. From the third plan on the
hub's side moved too, [to meet it](search-tail.md#rounds). It seldom did, and it made each round wait for eleven groups where the thin side needed two.

All rows have 400 MB of [cached lists](cached-lists.md), which by themselves left the tail as it was: 0.234% of ring checks over 110 ms, against 0.239.

| Ring checks | Over 90 ms | Over 110 | Questions | Urgent | Probes | KB allocated |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Before | 1.57% | 0.234% | 4.81 | 0.58 | 11.1 | 54.6 |
| A: no trail for an edge that can go nowhere, and none after the one that joins | 1.57% | 0.241% | 4.82 | 0.59 | 11.2 | 48.0 |
| Alone: cached lists are read first, and their trails join the same round trip | 1.34% | 0.160% | 4.56 | 0.47 | 10.5 | 65.2 |
| A, and hurry from the second round once the work is over 100 | 1.42% | 0.203% | 4.81 | 0.79 | 11.2 | 48.0 |
| B: A, and hurry from the third round | 1.24% | 0.158% | 4.78 | 1.19 | 11.2 | 48.2 |
| Lost: B, and a thin side runs ahead of the wide one's answers | 1.21% | 0.154% | 4.97 | 1.28 | 10.5 | 47.0 |
| C: B, and a wide side waits for a thin one | 1.24% | 0.158% | 4.41 | 0.81 | 9.9 | 45.4 |
| **D: C, and cached lists first** | 1.06% | 0.118% | 4.15 | 0.68 | 9.4 | 47.3 |
| D, with a second pass for the cached lists that the first leads to | 1.05% | 0.115% | 4.13 | 0.66 | 9.4 | 48.4 |
| That, with sides of up to 512 units counted as thin, not 128 | 1.05% | 0.123% | 4.15 | 0.68 | 9.5 | 48.7 |
| That pass, with half the hunt along known legs | 1.05% | 0.115% | 4.15 | 0.68 | 9.5 | 48.8 |

The switches are in `83576405`, and the next commit takes the losers out.

- We expected cached lists first to halve the rounds, since every other account of a hard search is a hub. It took a third off the tail, and alone it cost a quarter more processor. The wide side just went further in vain.
- Going on with part of a round's answers was the idea that two earlier entries left for later. For a thin side it needs no larger budgets, so it does not double the work. But making the wide side wait gains as much, with fewer questions and no second round in flight.
- Waiting undoes an earlier choice, which was made on a larger graph and under other ticks. **It has not been tried at full size.** If thin sides live longer there, it costs a round.

## The strong walk

With the rest shorter, waiting for the strong walk was over two fifths of the slowest checks. It had walked both halves to their ends, and as a young job.

| Each row includes those above | Over 90 ms | Over 110 | Questions | Urgent |
| --- | ---: | ---: | ---: | ---: |
| D, with a hub's questions answered from the cache, and a walk that hurries from its third round | 0.87% | 0.097% | 4.07 | 0.67 |
| Past the seam, no leg lies nearer in time than the ordinary search's first slices allow | 0.72% | 0.082% | 3.98 | 0.66 |
| It ends once one half has, unless that met a busy account with a fitting leg within the hour | 0.58% | 0.071% | 3.93 | 0.64 |
| **It hurries from its second round** | 0.40% | 0.059% | 3.93 | 0.73 |

We did not build a head start for it. It would be sound to walk at the base and add all recent legs, as long as that only rules rings out: more legs make no account quieter. But a finding is seldom likely before the notice, so it would have to run for nearly every transfer.

## All together

| Whole check | Mean; p99; p99.9 ms | Over 110 ms | Over 130 | Questions | Bytes | KB allocated |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| Before, with no cached lists | 59; 118; 136 | 2.1% | 0.23% | 6.09 | 3,720 | 60.6 |
| After, for 400,000 transfers | 42; 85; 107 | 0.072% | 0.012% | 4.80 | 1,860 | 49.6 |

Of the slowest 0.1% now, 38% find no ring, 21% wait last for a weak ring's names, 19% for its strong walk, and 13% are mule checks.

## Processor time was not halved

Microseconds for each transfer, in three pairs of runs side by side on an overloaded machine. "Before" already has the cached lists and the second row for mule checks. "After" also has a quicker selection
in the edge store and a hub's strong questions answered from the cache, so not all of the gain is this entry's.

| | Before | After |
| --- | --- | --- |
| Ring checks | 211, 188, 192 | 172, 160, 159 |
| The whole check | 273, 241, 246 | 223, 207, 206 |

That is a sixth. The benchmark leaves out routing and wake-ups, which follow the questions, and those fell by a fifth.

The commonest ring check, which ends after one round, went from 12.5 KB to 11.3, with its answers, its codecs and the benchmark's own events. We had aimed at a few. About half is the search's own opening: two sides with their maps, and two sets of bounds.
A first round that builds none of those would be a second way to search, for about 2% of the loops' time. The rest of the profile is flat: slices 21%, the hunt 13%, filing and learning 7%, recent legs 4%.

## How we know that it is exact

`AgreementTest` and `HeadStartTest` passed on 20,000 graphs each, and `MuleOracleTest` has worlds in which flags, links, rejections and void legs come between a head start's base and its transfer. We broke the code in eight ways, at the tests' usual sizes.

| Break | Caught |
| --- | --- |
| The nearest leg's bound is a microsecond too tight | Yes |
| A half of the strong walk that comes to the transfer's other account still ends the walk | Yes |
| A busy account's leg within the hour is overlooked, behind a full selection or by itself (two breaks) | Yes |
| The payee's lists lack the recent legs, or the judged transfer, or keep the void ones (three breaks) | Yes |
| A new trail is dropped though its twin may be open | **No.** We think that the other side then finds the same ring, but have no proof, so the code keeps such trails |

## What the row does not wait for

Nothing. A row lists its weak reasons, so it needs the strong search's end. It needs the names too, or two accounts with one key could put a ring into a row that never changes. Skipping that round, in a working copy, took ring checks over 110 ms
only from 0.060% to 0.046. Tracing a chain to its start is for the alert alone, but flows are about 3% of the checks over 110 ms, and a row without its alerts would be a new record in the log.

## Leaving out the edges that no leg continues

A working copy asked the whole graph, for each listed edge, whether a leg follows it, or comes before it for an in-list. It dropped the others, at no modelled cost. That is allowed only past the seam, and backward when no leg follows the judged
transfer: elsewhere an edge may be the ring's first or last. It kept 34% of those edges, and found the same share of rings. Both rows are for 400,000 transfers.

| Ring checks | Over 90 ms | Over 110 | Over 130 | Questions | Urgent | Probes |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Without | 0.41% | 0.060% | 0.011% | 3.94 | 0.73 | 8.9 |
| With | 0.27% | 0.030% | 0.004% | 3.41 | 0.46 | 4.9 |

The cheapest upkeep that we could design follows. Its figures are estimates.

| Part | Design | Cost |
| --- | --- | --- |
| The mark | One bit for each entry, beside the run, and only ever set. So voids never set one, and retention leaves it too generous, which is safe | 35 MB a node. Every merge, checkpoint, copy and backup carries it |
| Who knows | The shard of the account between two legs. For a new leg it probes the payer's in-list and the payee's out-list | Two probes on three copies: about 20 µs a transfer |
| Who needs it | The shard at the edge's other end, so marks travel. A late leg sets them like any other | About one mark a transfer, to three copies, in messages that must not be lost |
| The watermark | A shard may use marks only through the position that all eleven groups have sent. One stalled group stops that everywhere | A fourth kind of progress, which a restart must recover |
| Legs above it | One of them can revive an edge that was left out. So a side that has run out proves nothing while the other has a trail with such a leg | A hub's search nearly always has one, and needs a further round or a mark that is not used |
| After an import | Every edge is probed twice | 3 billion probes, or some minutes of the cluster |

It would save four probes and half a question, about 30 µs, and spend about as much. What is left is half of a tail that the model now puts at a twentieth of what it was, for a mark that hides a ring if it is ever stale. **Not built.**
If rounds still cause most timeouts at full size, try it first for the cached lists alone: each node has all of their edges and sees every leg, so no mark need travel.
