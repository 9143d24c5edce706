# The price of urgency

## The problem

At full size a transfer takes [four times its limit](where-the-time-goes.md#the-third-table) in processor time, and three packets in five are questions and answers. We meant to take out the largest part that a design could.
**We removed a seventh of all packets, gained 3 percent, lengthened the tail, and took it back.**

At 30,000 a second the 33 graph nodes sent 117,000 packets a second. Questions and answers were 71,000, and 51,000 of those were urgent. So each node spent nearly all of its budget of 900 urgent messages, at any load that matters.

## Designs that were not built

| Idea | Why not |
| --- | --- |
| Ask only within one zone | It does already. Hedges and pings to other zones are 4% of the messages |
| One message for each peer and node, not for each loop | The loops' messages already share packets. [Two fifths fewer messages](fewer-messages.md#together-on-15-real-nodes) once moved nothing beyond the noise |
| Fewer peers for each loop | A link belongs to the node, and a wide round needs every group |
| Fewer nodes that ask | With four of a zone's eleven, 34 links are busy for 55. But urgent messages would be as many, and those four would need three times the cores for checks |
| Check a transfer on its payer's node | It saves about one question of five, and no packet |
| All checks of a node take their rounds together | Every check would then wait for the slowest peer of every round |

That left the urgent messages themselves.

## In the model

`BalanceBenchmark` ran 33 machines with half of its usual steal, for 6 s on seeds 43 to 45. Cells are the means. A check is urgent only with less than the *slack* left.

| Urgent a second; slack; a link's rest, ms | At 40,000: thousand packets | Cores | p99, ms | At 75,000: thousand packets | Cores | Timeouts |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 900; 80; 8, as it is | 76 | 47.9 | 73 | 90 | 69.4 | 0.12% |
| 900; 60; 8 | 57 | 43.8 | 80 | 84 | 67.9 | 0.13% |
| 450; 60; 8 | 56 | 43.4 | 83 | 66 | 63.8 | 0.11% |
| 450; 50; 8 | 51 | 42.4 | 87 | 65 | 63.7 | 0.13% |
| 250; 60; 8, with half the early hedges | 51 | 42.3 | 87 | 54 | 61.1 | 0.15% |
| 450; 60; 12 | 48 | 41.8 | 92 | 56 | 61.7 | 0.24% |

So we expected the third row to save 9 percent of the cores, with no more timeouts.

## At full size

One cluster changed the settings every 10 s at 45,000 a second, three times each. Latencies are of the clients' median second, and timeouts are of each turn's last 9 s.

| Settings | Packets a second from a node | Busy cores of all 33 | Processes, µs a transfer | p99, ms | Timeouts | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| 900; 80; 8 | 4,017; 3,919; 3,820 | 67.7, 65.9, 65.2 | 1,094; 1,062; 1,053 | 98, 99, 89 | 176, 166, 82 | 0.26, 0.27, 0.19 |
| 450; 60; 8 | 3,317; 3,344; 3,297 | 63.7, 70.6, 64.4 | 1,059; 1,206; 1,065 | 101, 108, 106 | 109, 262, 307 | 0.20, 0.21, 0.26 |
| 250; 60; 8, with half the early hedges | 2,997; 3,070; 2,975 | 62.0, 61.7, 61.8 | 1,045; 1,034; 1,033 | 114, 106, 105 | 258, 235, 107 | 0.32, 0.22, 0.18 |
| 450; 60; 12 | 2,979; 2,975; 3,000 | 62.0, 61.1, 62.4 | 1,041; 1,023; 1,050 | 122, 113, 111 | 858, 269, 155 | 0.37, 0.23, 0.19 |

We did not find out what took more time in the second row's middle turn. Without it, that row saves 3 percent of the machines and 1 of the processes. A quarter fewer packets save 7 and 3.
Each costs 10 ms or more at the 99th percentile, and about half as many timeouts again, which are already a third of what is allowed. **None is kept.**
"reads: halve the budget of urgent messages, and spend it later" has the second row, and the next commit takes it out. With it, fourteen classes of the simulator passed, and seven real nodes gave no wrong answer.

## What we got wrong

A packet that is saved is worth about 150 µs of a machine, as we had thought, but only 20 to 50 of that lies in our process. We had taken the sockets' thread, with its 265 µs a transfer, for the price of packets.
In four nodes' profiles at 45,000 a second, two fifths of that thread is the answering itself. Its calls that send are 8 percent of it.

## What stands in the way

The profile is as flat as ever. Of those four nodes' time, all sending calls are 3 percent, waking other threads 2, and the waits' own calls 4. The largest single item is Java's dispatch through interfaces, at 3.5.
The sockets' thread is a fifth of the process, the check loops under a third, and the front loop a sixth. No design of packets gets from 1,070 µs to 900 at that rate: with a quarter fewer it was 1,040.

Near saturation the model says that the smaller budget costs no timeouts, and saves 8 percent. A budget that shrinks only then might be worth having. We did not measure that on machines.
