# One bank's costly mule checks got all banks refused

**Found by** a developer (a model) on many machines, where refusals went on for over 20 s after a hub was flagged: see [rationing](../../rationing.md#not-cured-flagging-a-hub). Another gave it a seeded story.

**Cause.** While a hub is flagged, a check lists its payee's links. A payee who shares a phone with 400 others costs over 400 questions, and a holder of a wide identifier a pass over all holders.
A search could ask 2,048 questions on the check loops. After that it moved to the slow loop, but its questions did not, and nothing bounded them or counted them against a sender.
Admission saw the queues, and rationed by the number of transfers.

**Fix.** A search gets 64 questions, which is about the free work of a search for a ring. Then it becomes one of its sender's hard searches (`Turns`, `HardTurns`), and its questions go in the slow lane (`Reads.inSlowLane`).
So the leases, the pace, the quota and the status that rings have all hold for it too. Polls of a filter that is still loading are free, since the wait is not the sender's doing.

**Test.** `FlaggedHubsTest.costlyMuleChecksCostOnlyTheirSender`. About 500 of another bank's 800 transfers timed out or were refused, and now none does.

`aFloodOfCostlyMuleChecks…` sends twenty times as many. The first story's two banks shared one id space, so on 4 of 20 other seeds both were refused for its quota. The costly bank now has its own, as every bank's token does.

**A second cause** showed on real nodes. Once the costly bank was rationed, it had too few unfinished searches to count as dear. By number the calm bank was then the larger, and 159 of its transfers were refused.
A sender now stays dear while the rationing lasts and it has any hard search (`FairSharesTest`).

**On five real nodes**, on six cores of a machine whose load was about 100 on 32. One bank offered 2,000 payments a second to 480 holders of a phone, twice for 8 s, while a hub was flagged. Another sent 300 a second.

| One run each | The other bank's 4,650: refused | Timed out | Its slowest alert |
| --- | ---: | ---: | ---: |
| Before | 1,713 | 2,292 | 4.8 s |
| Now | none | 1,266 | 1.0 s |

**Cost.** A costly check that is alone takes a turn of the slow loop longer, and no node asks more than 62,500 such questions a second. A sender of thousands is refused for its quota.

**Not done.** The slices of a hub's first reading count as one question each. Charged by their edges, they would get the hub's payers refused for work that is done once for all.
An ordinary check still lists its payee's links while a hub is flagged, at about four questions. That is bounded, and the same for all senders.

## The timeouts: mended in part

The simulator now has cores that all hosts share (`Faults.shareCores`). With two, and 50 µs for an answer, the flood's story times out the other bank too. Of its 400 transfers a second:

| | Timeouts in the flood's first five seconds |
| --- | --- |
| As it was | 332, 260, 277, 50, 0 |
| Hard searches at an eighth of their pace | 320, 290, 205, 79, 0 |
| 16 free questions for a sender with a crowd of costly searches | 117, 0, 0, 0, 0 |
| 12 | 96, 0, 0, 0, 0 |
| 8 | 73, 0, 0, 0, 0 |

We had supposed that the pace of hard searches took the cores. In this story it is the 64 questions that each search asks first, on the check loops.
A sender with eight costly mule searches on a node now gets 12 there, which is what finding a mule may fairly take. `aFloodOfCostlyMuleChecksLeavesOthersTheCoresThatTheyNeed` holds that.

**Still open.** The flood's first second (`aFloodOfCostlyMuleChecksTimesOutNobodyElseAsItBegins`, expected to fail). And real nodes gained little. On six cores of a machine whose load was about 140 on 32,
the flood above timed out 1,719 of another bank's 2,467 transfers before, and 1,354 of 2,443 after, all through the flood. That is one run each, and up to 18 percent timed out there with no flood.
At a load of about 70 it was 77 of 2,420, with no run of the old code beside it. So the story may lack some cost, which we did not trace.

### Tried: knowing the costly sender at once

With [one queue](../../one-queue.md), the first second has 66 timeouts. A prototype took the sender for crowded from its first transfer on, which no rule could better. That left 44, so it was not built.

A count of each loop's time showed two more costs. The check loops go on taking over half of the cores for 0.7 s, while the limit is 10 and requests of 20 still go in whole.
And after that the `slow` loops take about 90 percent, since the pace of hard searches does not count what their questions cost the nodes that answer. That may be what real nodes suffer all through a flood. Neither is mended.
