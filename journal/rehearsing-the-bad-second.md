# Rehearsing the bad second

## The problem

Java's optimising compiler leaves out each branch that it has never seen taken, and puts a trap there. A cluster's first timeout, refusal or resend [made every node throw away about 45 of its hottest methods](what-one-machine-waits-for.md#the-fall-is-a-cliff-and-feeds-itself) at once.
At full size that [shed load for 42 s](a-flight-record.md#the-third-question). A later run logged the traps of four graph nodes in such a burst. They lay at 87 places, 33 of them in admission, and the rest in HTTP, the ledger, the routing of questions and Java's own library.

## Options

| Option | Verdict |
| --- | --- |
| No traps at all | [Lost before](sixty-thousand.md#compiling-without-traps-lost): 5 to 20 percent more processor |
| No traps in the methods that matter | Java 25 has no such switch. The limits on traps are the whole JVM's, and `CompileCommand` has none. It could only leave those methods to the quick compiler for good. Not tried |
| The ahead-of-time cache, with profiles from a cluster that had bad seconds | It would cover the most, since a training run can have many nodes. But it needs that run for each build and JDK, and [90 MB](warm-up.md#five-nodes-on-eight-cores), and a source tree would go without. Not built |
| Call the rare paths from the rehearsal | It would have to know them, and admission was being replaced |
| **Give the rehearsal's cluster real mishaps, from outside** | Chosen. One passage of a branch is enough to keep it |

After its first 2,400 transfers, the rehearsal stalls one node's checks, then the other's with its front loop, then the log, and then both writers, for 200 ms each. The log's stall ends in an election. A flood follows until some are refused.
Meanwhile transfers come at a pace of their own, with resends. That takes about 1.3 s of the time that the rehearsal had anyway. An encore repeats it every 12,000 transfers, and every third time the stalls last 1.7 s.
Nodes with under two cores skip it, and clusters with a long deadline, as most tests' are, have no rehearsal.

Three more things changed with it. None was timed by itself.

- Its nodes talk over the real transport, and one is fed by the other, or leads. Their ports are any free ones, since the drill of elections has the rest of the node's ten.
- The encore waits while an import runs and merges, and then goes on. Beside it, the first 75 s of a full-size load had gone at 0.75 million rows a second, and at over 3 million right after.
- Its nodes' elections and refusals stay out of the real node's log.

## Results

`bench/stall 6113 0.002 30000` holds all writers of five nodes for 2 s, after 75 s of load that rises to 30,000 a second. It ran on an idle virtual machine with 32 AMD EPYC cores, three times for each build, in turns.
These nodes have no TLS, and so no encore. The new build also has [cheaper releases](the-cost-of-a-release.md), and both have the admission of `b670e946`.

| All five nodes, in the 20 s from the stall | `b670e946` | New |
| --- | --- | --- |
| Optimised methods thrown away | 502; 647; 732 | 422; 368; 390 |
| The same, in the calm 20 s before | 101; 83; 77 | 70; 104; 89 |
| The optimising compilers, s (13 to 16 in the calm) | 62; 65; 74 | 54; 52; 60 |
| Timeouts | 39,897; 38,637; 37,466 | 39,125; 36,590; 36,529 |
| Refusals | 218,249; 147,993; 186,864 | 119,820; 105,791; 126,757 |
| Until the last second with a refusal or 1% timeouts, s | 16; 12; 14 | 11; 10; 11 |
| `up`, s | 18; 12; 12 | 15; 12; 13 |
| Transfers that node 0 rehearsed | 6,760; 10,280; 9,760 | 8,204; 11,312; 8,280 |

**So it spares about half of what a stall throws away, and not all as we had hoped.** Timeouts are hardly fewer. On 33 + 6 machines with TLS, three nodes that we read were ready 30 to 31 s after a restart, where an earlier build had taken 32.

### A cold step

The mishaps take some of the rehearsal's time, so we feared a colder start. `bench/cold-start 0-31 0-31 7741 --rate 30000 --seconds 20 --approvals 0` ran on the same kind of machine, three times for each build, in turns.
The later build also has a new admission, so the gain cannot be shared out.

| | `b670e946` | `a32ce87b` |
| --- | --- | --- |
| `up`, s | 17.2; 12.0; 12.2 | 14.7; 13.4; 12.4 |
| In time in the third second | 2,378; 12,188; 4,399 | 14,070; 13,827; 15,795 |
| First odd second with 29,000 in time | None; 19; none | 13; 19; 13 |
| Timeouts, % | 0.71; 0.30; 0.45 | 0.17; 0.10; 0.07 |
| Refusals | 412,571; 265,663; 339,174 | 181,075; 246,672; 157,960 |

It is no colder, but a step to 30,000 a second still takes 13 to 19 s to be carried.

## What stands in the way

- **Much of the rehearsal is not counted.** While the optimising compiler has a queue, Java compiles methods with no counters for their branches. One rehearsal on a busy machine compiled 4,022 so, and another 148 with `-XX:Tier3DelayOn=100000`.
  That would explain why `TransferRoutes.refusal` still met a trap on every node, after 4,000 rehearsed refusals. The flag is not set: counting code is slower, a cold step would pay for that, and we have not measured either side. It is the first thing to try. An encore is probably long enough for the queue to empty.
- **Some paths need a stall of over a second,** such as `Headroom.refusalOf`, `Replies.tick` and `Presence.reachesEveryShard`. Only an encore has those.
- Two nodes never hedge, hand few checks on, and are never in a rush. `Courier.hedgeEarly` and `Rush.tick` were still among the traps.
- The log of the rehearsal is not Ratis, so a member's first entries as leader still run on code that has seen only the drill's 120.
- A busy machine cannot judge any of this. Its rehearsals time out by themselves, and its calm seconds throw away as much as its stalls.
