# What grows in ten minutes on one machine

## The problem

Five nodes on one 32-core machine passed 50,000 transfers a second for 15 s, and gave up in the eighth minute of a longer run. That run left no costs,
since `bench --costs` printed none when it gave up. Now it does.

We suspected write stalls, merges, checkpoints, the log's trimming, the heap and the client's memory. So we ran it again at 5139596, on a machine that did
nothing else, at scale 0.05. Every node was scraped each 5 s, one was profiled in the second and the seventh minute, and RocksDB logged its compactions.

## At 50,000 a second

It ran to the end and missed: 0.88 percent timeouts, 406,000 refusals, no wrong answer.

| Minute | 2 | 4 | 6 | 8 | 10 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Check loops, cores | 8.7 | 9.2 | 9.8 | 10.0 | 10.5 |
| The busiest check loop, percent busy | 72 | 79 | 81 | 82 | 88 |
| Questions, thousands a second | 210 | 215 | 221 | 223 | 229 |
| Rings a second | 7,200 | 7,700 | 7,800 | 8,300 | 8,500 |
| RocksDB's compactions, cores | 1.6 | 4.0 | 2.9 | 2.1 | 4.8 |
| Idle cores | 8.7 | 6.5 | 6.8 | 7.5 | 4.2 |
| The largest old generation, GB | 2.0 | 2.1 | 1.7 | 2.0 | 2.5 |

Nothing leaks. RocksDB never slowed a write, the longest pause of the collector was 48 ms, and HTTP, the log, the mesh and the writer were level.

- **The graph grows**, by 30 million transfers on 75 million, so more rings close and a check takes a fifth longer.
- **Compactions come in waves**, on all nodes at about the same time. They run at the lowest priority, but in their minutes the other threads waited about
  twice as long for a core.
- **In the last minute the two met**, and ingest began to refuse. It then refused up to four calls in five for 20 s, with the median under 70 ms in most of them.

Half of the timeouts came in one spell of 5 s, in which the host took 2.3 cores away. Most others came in single seconds, nine times, and were counted as a queue or as the log.
[Packs](packs.md) are the cure for the compactions.

## At 40,000 a second

With packs and the other changes up to 21c9c9c, one run of 420 s on the same seed passed: p50 26 ms, p99 72 ms, 0.029 percent timeouts, no refusal and no wrong answer.
Approvals were not searched again. The busiest check loop went from 74 to 77 percent, compactions peaked at 2.2 cores, and 12 or more stayed idle.

Nine in ten timeouts came in four spells of a second or two, and most were counted as the log. We had suspected the disk, which the five logs share with all flushes and
deletions. But a probe beside the nodes saw no `fdatasync` over 50 ms and never overslept by 40, and no safepoint took over 40 ms. Two of the spells fell in minutes in
which the host took time away. Their cause is not known.
