# Holding 30,000 a second at full size

## The problem

[The rebuilt path](rounds-at-full-size.md) timed out 0.4 to 0.8 percent at 30,000 a second, where 0.1 may, and its refusals fed themselves. Three changes went in
beside each other: [a head start](a-head-start.md) for searches, [new rationing](rationing.md), and [fewer packets](fewer-packets-and-turns.md). This entry is what two full-size clusters
then showed, and what we tried on them. Each had 32 + 5 virtual machines of four cores. The first held seed 8303, and the second seed 8404.

## Every run

*Age* is the time since the nodes started, since the compilers need about five minutes of load.

| Cluster | Commit | Age, min | Rate | Seconds | p50; p99 ms | Timeouts | Refusals | |
| --- | --- | ---: | ---: | ---: | --- | ---: | ---: | --- |
| First | `8cd57e9` | 35 | rising to 30,000 | | | | 300,000 | Straight after the import, and a machine was lost. It collapsed at 25,000 |
| | `5225b3c` | 2 | 20,000 | 60 | 47; 88 | 0.027% | 67 | The head start. One node was rebuilding, and the client kept trying it |
| | | 4 | 30,000 | 70 | 59; 119 | 0.168% | 162 | The same |
| | | 5 | 40,000 | | | | many | Collapsed |
| | `e2642c1`, settings in turns | 2 | 30,000 | 175 | 60; 113 | 0.102% | 0 | New rationing |
| | | 6 | 36,000 | 140 | 63; 120 | 0.121% | 0 | |
| | | 9 | 60,000, 48 h window | | | | many | The client paused at 53,000, and never recovered |
| | `5ff0171` | 2 | 34,000 | 60 | 58; 129 | 0.364% | 0 | |
| | | 4 | 56,000, 48 h window | 40 | 49; 93 | 0.020% | 0 | |
| | `c3805c9`, settings in turns | 2 | 35,000 | 200 | 65; 128 | 0.227% | 27 | Nearly all at the end of the warm-up |
| | | 6 | 35,000 | 150 | 59; 124 | 0.209% | 6 | |
| | | 10 | 30,000 | 285 | 60; 132 | 0.455% | 0 | Nine faults, below |
| Second | `3ff1c65` | 30 | 30,000 | 60 | 57; 125 | 0.231% | 0 | From two minutes after the import |
| | `d054080` | 2 | 30,000 | 90 | 63; 139 | 0.428% | 0 | All nodes compacted at once |
| | | 4 | 30,000 | 150 | | 0.31% | 0 | Meant to be ten minutes. We stopped it, since it could no longer pass |
| | `090b1bb`, settings in turns | 2 | 30,000 | 240 | 59; 113 | 0.13% | 0 | Medians of its seconds |
| | `c6a77bb` | 2 | 30,000 | 180 | 56; 124 | 0.172% | 0 | Two thirds of them in 15 s |
| | | 5 | **30,000** | **600** | 54; 105 | **0.051%** | 0 | The one pass. The hosts were also quieter than before |
| | | 16 | 60,000, 48 h window | 600 | 65; 137 | 0.191% | 134,000 | Spoilt in its last nine seconds |
| | | 27 | 30,000 | 172 | 52; 1,092 | 0.954% | 58,000 | Five faults. Nearly all from a stall of all copies |

We lifted the window nine seconds before the run at 60,000 had ended, by a wrong reckoning of its start. Until then it had no refusal and 0.117 percent timeouts, so it would have missed anyway. `bench` judges
evidence by the rules at its start, and so called 16 of 1,000 ring alerts wrong. It names five, and all five lie above the position of that change. Their share fits the nine seconds, but we did not see the other eleven.

## A loop with no queue may still be busy

A question went to the first check loop whose oldest waiting task was under 0.4 ms old. A loop in the middle of a search's step of 10 ms, or of a read from disk, has no waiting
task, and so looked free while the other loop slept. We had earlier worked out that long steps hold a loop for only 0.2 percent of the time, and let them be. But a wide round
asks a dozen nodes, a hard check has eight rounds, and a stolen core stretches any step.

All nodes changed their settings together every 5 s, at 30,000 a second on the second cluster. There were twelve turns of each.

| Questions go to | Timeouts | In the median turn | p99 ms, median second |
| --- | ---: | ---: | ---: |
| The first of two loops with no queue | 0.178% | 0.125% | 117 |
| The first of two that is not in a long task either | 0.151% | 0.071% | 112 |
| The same, of three loops | 0.095% | 0.078% | 112 |
| **The same, where the first of three runs no checks** (`c6a77bb`) | 0.077% | 0.063% | 110 |

The first step is most of the gain in the usual second. The third loop seems to blunt the bad seconds, but three or four turns decide the means. Five nodes on one machine do not get it,
since most of their questions are their own, and each thread that wakes adds to their fixed cost. We chose this on the second cluster, so its seed is no longer quite fresh.

## What did not pay

Shares of timeouts on the first cluster, over four to six turns of 5 s. One bad second moves a cell by more than any setting does.

| Setting | At 30,000 | At 36,000 | At 35,000, twice |
| --- | ---: | ---: | --- |
| A tick of 5 ms, urgent from 15, early hedges from 45 | 0.167% | 0.123% | 0.165%; 0.175% |
| A tick of 8 ms | 0.059% | | |
| Urgent from 28 ms | 0.064% | | |
| Both, and early hedges from 30 | | 0.159% | |
| That, with a tick of 12 ms | | 0.106% | |
| That, with a gap of 4 ms to the leader; with entries every 6 ms | | 0.111%; 0.123% | |
| That, sharing out work only behind a queue of 2 ms | | 0.096% | |
| That, with head starts behind a queue of up to 20 ms | | 0.098% | |
| Leaving home when it is 10% and 1.5 ms slower; 60% and 6 ms | 0.236%; 0.078% | | |
| Urgent questions and answers pass the loops' queues (`50da64a`, removed) | | | 0.249%; 0.237% |
| That, with a tick of 8 ms, and urgent and early hedges from 35 | | | 0.191%; 0.103% |

Since a longer tick cost nothing, we took 8 ms, urgency from 30 and early hedges from 35, for the packets that they save. We had expected most from passing the queue, because its p99 was 10 to 17 ms.
It cannot pass a task that has begun, which is what led us to the section above.

The longer tick is probably not free on one machine. Five nodes at 3,000 a second now have a p99 of 41 ms, where 0.1.0 has 32. We did not time that change alone.

Collections are not the bad seconds: a node pauses for 10 to 25 ms every 5 to 10 s. Of the checks that ended over 95 ms after their notice, 85 percent were ring searches. Half of all found no ring,
a fifth found one of eight legs, and a tenth were mule checks, which have no head start.

## Faults at 30,000 a second

First cluster, `c3805c9` with the settings that we kept. A calm second timed out about 0.08 percent. Nothing was refused, no answer was wrong, and the slowest alert took 1.6 s.

| Fault | Timeouts | Seconds with a p99 over 150 ms |
| --- | ---: | --- |
| A graph node frozen for 5 s | about 500 more than in a calm | The first |
| A graph node starved; a follower killed; one writer held for 2 s | up to 400 more | None |
| A graph node killed, and started again | about 100 more | The first |
| The leader frozen; killed | 9,000 each, or 0.5% of a minute | The first two; the first |
| The leader starved | 13,000 | The first two |
| The leader restarted | as in a calm | None |

![Latency through the faults](img/nine-faults.svg)

## Two faults that the machines found for us

- **A member of the log was lost during the import.** Its seat went to a graph node, which then led, and the replaced machine stayed idle for good. A log-only node now gets its seat back (`bb99246`).
- **Our client turned a pause into an outage.** In an overload the node that gets most calls is the slowest, so every node's weight sank in turn to a five-hundredth. One node then got
  all calls, and choosing it took 18,000 steps for each: 880 transfers a second, with the cluster idle. The better half now always has a whole share (`45cd5dc`).

## What is left

- **All copies compact at once.** They get the same writes and the same checkpoints, so after an import and a restart each rewrote 1 GB in the same minute. Edges take turns, but RocksDB does not.
- **Hubs make some groups hot.** Their check loops were 70 percent busy where others were 35. A hot node still takes its full share of transfers.
- **Elections favour the lowest id**, not the member with least steal, and a leader that turns slow costs thousands of timeouts before it goes.
- **100,000 a second is out of reach for 32 such machines.** At 35,000 a transfer costs their processes 1.4 ms and the machines 2.3, of which about a third is the tunnels. 128 cores would be full at 55,000.
