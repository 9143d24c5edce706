# Towards 60,000 a second at full size

## The first question for many machines

All our figures from many machines are of the `strict` policy, at 42,000 a second or less, and from one client. One machine cannot show what tunnels, wake-ups and four cores cost.
So before rebuilding: where do the processors and the timeouts go at 60,000 a second under the `graded` default, on 33 + 5 machines? A tenth of the data answers that in a quarter of an hour.

`37b8aaa1` held scale 0.1 from seed 7101 on 33 + 5 machines of four cores, with two clients. Each run was made once, in this order. The mean graph machine lost 0.22 to 0.26 of a core to steal, and the worst 2.

| Rate | Seconds | p50; p99 ms | Timeouts | Busy cores: processes; machines |
| ---: | ---: | --- | ---: | --- |
| 30,000 | 50 | 51; 92 | 0.003% | 36; 57 |
| 60,000 | 70 | 55; 110 | 0.033% | 49; 72 |
| 85,000 | 35 | 61; 143 | 0.53% | 60; 88 |

We had expected 60,000 to miss, as 65,000 had on half as much data. So the size of the data, and not the fixed cost alone, is what holds full size at 30,000. Three points give about 40 fixed cores and 0.56 ms for each added transfer.

- At 85,000, rounds caused 50% of the timeouts, one slow peer 24% and the log 14%.
- A graph machine switched threads 48,000 times a second at 60,000. Only 11,000 of those were ours, and most of the rest the tunnel's.
- Checks took 40% of a graph node, the mesh 19, the front loop 11, HTTP 7 and the writer 6. Reads of RocksDB were 11%.
- At 85,000 `bench` saw alerts 7 s late. Its one reader of the feed got a page in 0.4 to 2 s, so the reader may have been what was late.

## The second question

Answering on the sockets' thread and letting links take turns halved the packets of 17 local nodes. Does that lower the cores and the timeouts where a packet costs ten times as much? Old and new take turns on the same small data.

**We got no answer.** Four of the eight runs never began, because we gave the clients under 25 s to get ready, and made that mistake twice. They were the ones that should have warmed the nodes. So 80,000 and 85,000 a second
met cold compilers, and both builds collapsed, with 2 to 8% timeouts and alerts 50 to 90 s late. That shows only that a cluster which has just started must not be given its peak, and that the old admission did not save it.
