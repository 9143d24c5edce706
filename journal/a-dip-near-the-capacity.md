# A dip near the capacity

## The problem

0.4.0 refused loads that it could carry: 55,000 a second on one machine, beside a slow leader, and for 80 s after a power cut. In a flood its target rose above the deadline.
A review blamed admission for taking recent demand for its capacity. **We changed that, it was worse on a real machine, and we took it back.** What stayed is smaller: bounds on the target, and releases that give way. Resends that gave way were [taken back too](bugs/overload/backlogs-pushed-new-transfers-out.md), but are in the figures below. Admission is no simpler than it was.

## What real nodes showed

`bench/upsets 7311 0.0003 2200 stall slow flood cut` ran five nodes on seven cores and the clients on two, with a patch that logged admission's state in each period. Other work moved their capacity between about 2,600 and 4,800 a second. So these runs show causes, and rank nothing.

| Seen | Cause |
| --- | --- |
| Half a second of slow answers began shedding | A steady load always runs at its own best rate, so any queue makes the cluster full |
| The target rose to 137 ms, and then 18 percent were late | An underused limit grew by up to 1.4, and 3 percent could be late outside a flood of twice the best rate |
| 1.3 s after a stall, answers went from 80 to 145 ms for 3 s | Probably the releases, whose patience ends then. They watched only the writer, and the cores were the bottleneck |
| After a restart, refusals lasted until the load ended, 75 s later | The client's budget grew until resends were refused, so by construction refusals last as long as a backlog |

## The design that lost

`ingest: take a steady load for no overload, and bound the target` has it, and `ingest: go back to shedding early, and keep only the target's bounds` removes it.

- The cluster was full only if it was offered 8 percent more than it had lately carried. Anything else was a dip, and sat out for 2 s.
- Late answers counted as capacity, and refusals were no sign of fullness.
- The usual latency no longer followed the log's time, and a backlog got no room for a pause.

It passed the simulator's stories of overload. Where all nodes paused for 30 ms in each 100, it refused nothing in two runs, for 1,320 and 6,696 timeouts. The old rules had 7,212 refusals and 1,787 timeouts in one.

Then five nodes and the client shared an idle machine with 32 AMD EPYC cores, at scale 0.002 from seed 73119. The load rose to 55,000 a second in 50 s, and stayed for 20 s. The builds took turns, and the first pair met a busy host.

| From the 20th second on | Old rules | Sitting a dip out |
| --- | --- | --- |
| Timeouts | 56,461; 77; 1,015 | 185,796; 73,356; 90,825 |
| Refusals | 442,185; 0; 3,126 | 287,050; 0; 87,098 |

So the old rules' 3,000 refusals were not needless, as we had thought: they seem to stop a collapse. Once half of a second's transfers time out, the cluster has less capacity than the load, and stays there for seconds.
The simulator cannot show that, since a late transfer costs it no more. At full size, while a flagged hub's surroundings were read, this design also let in only 9,000 to 11,000 a second. The old code had decided 21,000 under that flag, but with other work beside it. We did not trace that.

**What stands in the way:** a dip can be sat out only once lateness is cheap, or if it is sat out at the door with the tight limit, so that only the surplus is late. We did not try the second. Nor did we build a capacity from the bottleneck's share.

## What stayed

| Change | Evidence |
| --- | --- |
| [A floor for the target](bugs/overload/the-target-had-no-bounds.md) | A unit test: 9,000 a second of 30,000 before, and all of them now |
| No room beyond 100 ms, and no tolerance for timeouts, at over 1.3 times the usual rate | A unit test: the target was 140 ms |
| [Resends yield](bugs/overload/backlogs-pushed-new-transfers-out.md) | The table below |
| Releases get a tenth of the decisions while transfers wait | The table's first row, together with the rest |

**This table's second column has the lost design in it too.** Each ran once, at 2,200 a second. The form that stayed has not run on real nodes.

| | 0.4.0 | All changes |
| --- | --- | --- |
| A stall of 2 s: timeouts; refusals | 6,789; 2,284 | 2,921; 5,224 |
| A flood of four times the load: the calm banks' timeouts after its first second | 1,019 | 115 |
| A restart of all: refusals | 145,726, to the load's end | 47,361, and none in the last 30 s |
| Its transfers that were decided within the client's 30 s, of 220,000 | 190,609 | 167,950 |

The last row is the cost: a backlog that gives way clears later. In the first column the flood's sender and the banks had the same `--part`, and `bench` called a fifth of their answers wrong. We took that for clashing transfers: with different parts it found none wrong.

## Wrong guesses

- We first stopped resends only for slow answers, and kept a trickle of 500 a second. Shedding keeps answers quick, so exactly that trickle went on being refused.
- We first called a load an excess only above the best rate. A load that crept past the capacity then timed out 5 to 10 percent for 3 s in the simulator.
