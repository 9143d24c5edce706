# Fewer messages, and what still stands in the way

## The problem

At full size a check took 368 µs and its sockets 195, where [the roofline](roofline.md) is about 105, and [rounds caused half of the timeouts](where-the-time-goes.md). [The profile is flat](a-flat-profile.md), so we looked for work to leave out.
**We took off two fifths of the messages, and only about a twentieth of the checks' time.** None of this was run at full size for this entry.

## What was kept

**Questions join a message that still waits** (`72b598f9`). A link rests for up to 12 ms, and each turn of a loop used to add a message of its own to the next packet. Now a message is written only as its packet leaves, so later questions
join it at no delay. It takes at most 16, which the sockets' thread can still answer. Urgent messages neither join nor are joined. The price is that more questions wait for one writer or one read of the disk.

**One node reads a mule's new neighbour** (`01d27637`). The node that took the transfer told all others its name, and each then made the same six or so urgent reads. Those lie outside the budget of urgent messages, and were a seventh of
the packets in our model. Now that node reads, and tells the answers, with the same number of hops. A node that has not heard by the notice reads for itself. With so few of these reads left, they are hedged after 5 ms.

**A link is confirmed once** (the same commit). To trust another node's read, a node needs to know when each name last changed (`LastChanges`). That table replaced the forgetting of reads made ahead, and also lets checks share a confirmed claim.

**Pass-through screens its recent parts with no question** (`9e8773f2`). Nearly every strong finding has a part above its head start's base, and was screened again after the notice. Now the earlier parts are fetched once the transfer is saved.

### Each by itself

`BalanceBenchmark` ran 33 machines at 60,000 a second for 15 s, on the new seeds 41 to 46. It now charges 6 µs at each end of a message, which we took from the profile. Its checks do not wait for the filter, so it cannot show what one stalled reader costs them.
All rows have the earlier hedge. Seed 46 overloads the model in every row, so it stands apart.

| | Timeouts, %: mean and range of five seeds | Seed 46 | Busy cores | Thousand packets | Thousand messages |
| --- | --- | ---: | ---: | ---: | ---: |
| Before | 0.69 (0.27 to 1.21) | 34 | 65.7 | 96 | 197 |
| Questions join | 0.45 (0.19 to 0.89) | 18 | 63.1 | 96 | 122 |
| One node reads a neighbour | 0.39 (0.17 to 0.76) | 24 | 62.3 | 82 | 194 |
| **Both** | 0.28 (0.15 to 0.49) | 9 | 59.0 | 81 | 112 |
| Both, with a third more urgent messages | 0.31 (0.18 to 0.53) | 7 | 61.0 | 90 | 122 |

When messages cost nothing, on seeds 31 to 33, joining gained nothing: 0.135% for 0.144. With one reader it even lost, 0.118% for 0.091. **So its gain in timeouts rests on that charge.**

The other two are from `SearchBenchmark` on seed 7311 at scale 0.05, for 80,000 transfers after 70,000, once each. *Late* is over 90 ms.

| Change | Before | After |
| --- | --- | --- |
| Questions that confirm a link, for each transfer | 0.112 | 0.060 |
| Late pass-through checks | 0.066% | 0.040% |

### Together, on 15 real nodes

One quiet machine of 32 cores ran `1662898c` and `9e8773f2` in turns, on the new seed 40961 at scale 0.01 and 15,000 a second. Each run restarted its cluster, warmed it for 55 s and measured 30. No answer was wrong.

| For each transfer | Before | After |
| --- | --- | --- |
| Messages of questions | 2.06, 2.12, 2.16 | 1.20, 1.22, 1.24 |
| Their urgent packets | 0.20, 0.23, 0.24 | 0.15, 0.17, 0.16 |
| All their packets | 0.85, 0.87, 0.88 | 0.81, 0.82, 0.82 |
| The check loops, µs | 296, 306, 299 | 274, 301, 278 |
| Their sockets' thread, µs | 110, 111, 105 | 113, 119, 108 |
| All of the processes, µs | 1,246, 1,270, 1,281 | 1,248, 1,273, 1,223 |
| p99 at the client, ms | 47, 48, 48 | 46, 53, 48 |

So two pairs gained 19 µs and one lost 3, and the whole did not move beyond its noise. Both timed out 0.001% or less. The sockets' thread now writes the messages, which offsets the fewer that it reads.
A neighbour's reads grow with both the rate and the nodes, so full size has about nine times as many as here.

## Edges that no leg continues: tried, and left out

Earlier designs put a mark beside each edge, at the far end's shard. There is a simpler place: **two bits for each position, on every node.** The middle account's shard has both of its lists, so it works the bits out in one pass with no message.
They hold as of one position. A Bloom filter of the accounts and amounts of all later legs revives an edge that one of those may continue. No stored form changes, and an edge with no bit is just probed.

`336878af` has that in the benchmark, without its exchange between nodes, and `1662898c` takes it out. It marked 56% of the legs forward and 65% backward, and found the same share of rings. Each row is one run.

| Ring checks | Probes | Questions | Over 100 probes | Late | µs; the other checks' µs, as a control |
| --- | ---: | ---: | ---: | ---: | --- |
| Without | 8.5 | 4.86 | 0.73% | 0.115% | 152; 67 |
| Bits made just before the run | 5.5 | 4.05 | 0.41% | 0.085% | 149; 73 |
| Bits made before 4% more legs came | 6.5 | 4.28 | 0.51% | 0.100% | 162; 76 |

**We had reckoned on a fifth of the time. Against the control it is a tenth when fresh, and a twentieth later.** The probes that go are the cheap, empty ones. The search spends the freed budget on listing more edges, and the newest edges of hubs, which it lists first, have no bits.
At full size it would take about 500 MB on each node, six minutes of a core for each pass, and gigabytes between the nodes. We judged that too much for the gain. A larger graph has more wide searches and may gain more, which we did not measure.

## What else lost

These ran ring checks alone, but for the first and the last. Only the second was committed.

| Idea | Outcome |
| --- | --- |
| The strong walk begins a round later | 0.3 fewer questions, and a quarter more late ring checks |
| The half of the strong walk that has ended bounds the other ("rings: bound the strong walk by the half that has ended", and the next commit) | Late checks went from 0.129% to 0.121, which is within the noise |
| A wide side probes its busy accounts first | We expected rings sooner. Edges doubled, and the worst search took a second. We think that unprobed quiet trails keep the bounds loose |
| Tables of known legs four times as large, from a sixteenth of their size | 3% fewer probes, and as many late checks |
| Eight unproven known legs of a kind, not 32 | 3% more probes, and the same time |
| Pass-through hurries from its first round | Its own late checks fell to 0.028%, and the others' rose as much |

## What stands in the way

**For the tail, wide searches.** At full size 1.2% of the checks ran for over 70 ms after their notice, with a median of 3 ms of work. In the benchmark that much work means over 100 probes, and the traces of those searches show about five to eight rounds.
Typically one side goes down a leg a round until it meets a busy account, and then both list hundreds of edges. Each such round waits for the slowest of eleven urgent trips, whose mean is 7.3 ms on a network of 2.
No order of probes that we tried shortens the first part. The bits above are the only idea that thins the second.

**For processor time, there is no waste left in one place.** Of the ring checks' 152 µs in the benchmark:

| Ring checks that | Share of transfers | µs for each transfer of all |
| --- | ---: | ---: |
| Find nothing in their first round | 67% | 25 |
| Find nothing later | 18% | 45 |
| Find a weak ring | 14% | 80 |

So over half goes on finding, grading and citing rings that are accidents of hubs, and that stop no payment. Each needs its legs' transfers too, and at full size such reads are about half of the disk threads' work.
A row must list its weak reasons and an alert its transfers. We see no way to halve the checks' time that keeps both promises.

## How we know that it is exact

`MuleOracleTest` has worlds in which told links are lost, late, outdated or meant for an earlier start, and `PassAgreementTest` has void parts above a base. We broke the code in six ways.

| Break | Caught by |
| --- | --- |
| A void part counts | `PassAgreementTest` |
| A told read passes for a fresh one | `MuleOracleTest` |
| A claim serves a position below its subject's last change | `MuleOracleTest` |
| An import's rows outdate nothing | `StaleReadAheadTest` |
| A reminder waits only for the notice of its message's first question | `RouterTest` |
| A told read counts before its notice has come | Nothing, so `ReadAheadTest` gained a case |

Nine real nodes on four cores ran `meridian` at scale 0.0005 on three new seeds, with its late legs and resends, and an import under load. In the last two a node was killed and started again, and the first also had the bounded walk.
`bench` found no wrong answer and caught every plant, and `audit` judged 3,000 rows of each again. The second run had no core to spare when its node came back, and timed out 27% at a deadline of 5 s. We ran no control for that.
The third had a third of the rate, and timed out one transfer.
