# A trip through the log

## The problem

At full size each of a transfer's three trips through the log took 15 ms, over a network whose least round trip is 2. We took most of that for waits of our own. **It is mostly the network,** which a trip crosses five times.

## The account

A patch stamped every sixteenth entry at each step on each node, in [two runs](a-flight-record.md) at 60,000 a second on 33 graph machines. Clocks were aligned by taking the quickest way there to equal the quickest way back.
A crossing runs from one thread's hand-over to the next one's handler, so it includes TLS, both tunnels, and the receiver's queue. Cells are means in ms, with the median after it where that differs much.

| Step | Five seats, entries every 4 ms, steal 0.2 | Six seats, every 6 ms, steal 0.5 | Whose |
| --- | ---: | ---: | --- |
| To the leader | 2.0 | 1.6 | The network's |
| Waiting for the next entry | 2.1 | 3.1 | Ours |
| Into Ratis, and out to the follower that will decide | 0.6 | 0.3 | Ours |
| To that follower | 1.4 | 1.2 | The network's |
| To its thread for the disk | 0.2 | 0.2 | Ours |
| Its sync | 0.7 | 0.7 | The disk's |
| Its answer | 1.5 | 1.1 | The network's |
| Ratis commits | 0.5 | 0.3 | Ours |
| The commit, to the feeder | 1.2 | 0.9 | The network's |
| Reading, encoding and compressing | 0.6 | 0.5 | Ours |
| To the reader, as one of five to eleven | 3.8; 2.1 | 4.7; 2.2 | The network's, and the queue of a starved reader |
| The ledger applies it | 0.7 | 0.8 | Ours |
| **A batch's trip, as its node timed it** | 14.1; 13.0 | 12.8; 11.9 | |

The rows add up to more than the last, since the feed's rows count every reader alike, and starved nodes send few batches. The leader's own sync was the last in under one commit of a hundred.
Before its trip, a transfer waits 3.8 or 5.1 ms for its node's next message. The second trip also has the writer's 1 to 2 ms.

**The least** here is five crossings of about 0.9 ms and one sync of 0.6, or 5.1 ms. Of the median's other 6.8, the wait for an entry is 3.2, crossings that take longer than their least are 1.9, and our threads 1.5.

## Fewer entries are no slower

Waiting for an entry is our largest part, so we tried closer ones. Settings took turns of 5 s. Timeouts are those of a typical second, fitted to its steal, and are good to about a fifth.

| Between entries; a node's longest wait to send | A trip, ms | From a request to its notice, ms | Timeouts, % | Busy cores: the leader; all graph machines |
| --- | ---: | ---: | ---: | --- |
| First run: 2; 3 | 13.6 | 42 | 0.77 | 2.5; 84.1 |
| 4; 2 | 16.1 | 39 | 0.46 | 2.4; 81.5 |
| 4; 6, as it was | 14.1 | 36 | 0.31 | 2.0; 80.5 |
| **6; 9** | 13.2 | 36 | 0.21 | 1.7; 78.3 |
| Second run: 4; 6 | 13.3 | 33 | 0.35 | ; 71.5 |
| **6; 9** | 12.8 | 33 | 0.21 | ; 68.7 |
| 8; 12 | | 41 | 0.29 | ; 67.6 |

Each entry costs every node a packet in, a packet out and two wake-ups. What a shorter wait saves, the crossings lose in the queues of tunnels. So large clusters now make an entry every 6 ms. Clusters of up to 18 nodes keep their 3.

## On a quick network

Six members and three graph nodes shared twelve cores of one machine, with TLS and only the quick compiler, at 1,500 a second. Loopback stands in for a hub's 0.1 ms, and entries were far smaller than a hub's. Each setting had 12 s of one run. Cells are medians in ms.

| Between entries | Five crossings | Waiting for an entry | The sync | Our threads | A trip | A whole decision at the node, mean |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 1.5 | 0.7 | 0.6 | 1.3 | 5.0 | 21 |
| **3, as in a small cluster** | 1.1 | 1.7 | 0.5 | 1.2 | 4.7 | 18 |
| 6, as in a large one | 1.3 | 3.1 | 0.6 | 1.5 | 6.0 | 23 |

The least is five crossings of 0.05 and the sync, or 0.8 ms. So on such a network most of a trip *is* our own, and the longer gap costs a decision about 4 ms. A gap of 1 ms gained nothing even here, where cores were short. With 130 ms to spend, we kept one pace for all networks.

## Not built

| Idea | Why not |
| --- | --- |
| No compression | It saves 0.3 ms, and timeouts were a tenth to a fifth lower in both runs, which is within their noise. Feeders would send two fifths more, and we have no run at 100,000 a second |
| The leader sends commits, or entries, to all nodes | It saves a crossing, and doubles the packets of the one machine that can least afford them |
| Nodes time their messages to arrive just before an entry | It could save 2 ms in two trips. But a tenth of the messages already come within 1 ms of their entry, so jitter would make many miss theirs |
| Fewer hand-offs between the log's threads | All four together take 0.8 ms |
