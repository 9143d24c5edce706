# Fewer packets and wake-ups

## The problem

After the rebuild, HTTP, the front loop, the log and the mesh took 218 µs a transfer on five nodes and 746 at full size, where they need 38.
We had meant to go after HTTP/2's objects, header decoding, tokens and JSON. The profiles said otherwise. On five nodes each of these threads
cost 70 to 200 µs for each wake-up, and hardly more at 12,000 a second than at 3,000. No step of HTTP had over 1% of a node.

So we listed who sends packets and who wakes whom. At full size and 20,000 a second, a graph node sent about 4,700 packets a second. This split is worked out from the code's periods and the counters:

| Packets a second | For |
| ---: | --- |
| 2,600 | Questions and answers |
| 720 | Its load, to each of 36 peers every 50 ms. Each copy also woke a front loop: over half of that loop's wake-ups |
| 450 | Messages to the leader |
| 290 | Pings of presence, and their answers |
| 250 | Pings that time the other copies of a shard, and their answers |
| and besides | A bare TCP acknowledgement for each packet to the leader and from the feeder. A packet for each request and most replies |

## What we changed

Counts are from single runs of five nodes on a busy machine, at scale 0.002 and 3,000 a second, summed over the nodes.

| Change | By itself |
| --- | --- |
| A batching timer is set when its batch leaves, and messages wait for the next entry in a queue of their own. Before, a request from another thread woke the loop only to set the timer | Switches of front loops: 6,200 to 5,100 |
| Checks that are in time begin on the first free loop. A courier's sweep waits until a message can be overdue, where it ran every 5 ms | Switches of check loops: 9,700 to 6,400, for the two together |
| Ratis answers an append on our loop, past its pool. That takes overwriting a private field | Switches of Ratis's threads: 8,300 to 7,200, and one hand-off less in each trip |
| Loads travel with the feed, from nine nodes on: to the feeder, the other members, and their readers | At most 5 packets of its own for a report, where there were 36. It comes about 10 ms later |
| A ping of presence carries its sender's status, and excuses the receiver from asking | Half of those packets |
| Other copies are timed every 3 s while home is as quick as usual, and every 400 ms otherwise | Up to seven in eight of those packets, by the periods. Not counted |
| Linux is told to delay acknowledgements | 473 of them for 1,000 frames one way, where there were 967. It will not go below one for two |
| The client sends up to eight transfers that wait together to one node, on the first thread with room | HTTP took 0.62 cores for 0.95 at 15,000 a second, with two small savings in the server. At full size it took 98 µs a transfer for 150 |

The last row changes the client and not the nodes, so a bank's own client gains it only by doing the same. No call waits for company.

The first row moved the simulator's timing, and a story about a distant copy missed its limit. It turned out to miss on half of twelve
seeds before the change too: at a light load, a loop needed seconds for the 20 messages in which it left a slow copy. With 8, the tail grows by 0.5 ms for 4.5.

## The fixed cost went up

`bench/costs 9151 0.004` on a 32-core virtual machine that did nothing else, three runs each in turns. Head starts and changes to the stores lie between the two commits too.

| Median and range | `39c8443` | `5c81b0d` |
| --- | --- | --- |
| Cores at 15,000 a second | 7.0 (7.0 to 8.5) | 6.1 (5.9 to 6.6) |
| Cores at 3,000 | 3.6 (3.4 to 4.0) | 4.4 (3.6 to 4.6) |
| Milliseconds for each added transfer | 0.30 (0.25 to 0.41) | 0.17 (0.15 to 0.20) |
| Fixed cores | 2.5 (2.4 to 3.3) | 4.0 (3.0 to 4.1) |

With a fifth fewer switches, the low rate cost no less. The log's loop did the same work at both rates, and took more time for it at the lower.
We suspect that an idle virtual processor is dearer to wake, and did not prove it. The fit also moves a quarter of any saving at the high rate into the fixed part.

## One beat on one machine: built, and left out

The fixed cost follows how often the stages run: 333 entries a second, and 500 messages to the leader and 500 turns of HTTP on each node. Longer gaps
add up, since a transfer waits for each. But nodes on one machine share a clock. So `315f217` reads requests 1.2 ms before a common beat, sends to the leader 0.7 ms
before it, and cuts the entry on it.

Five nodes at scale 0.001 and 3,000 a second changed their pace between turns of 8 s. **The machine was busy with other work**, so the times give only a direction.

| Gaps of HTTP; the uplink; entries, ms | Cores | p50 ms |
| --- | ---: | ---: |
| First cluster: 2; 2; 3, as now | 4.3 | 22 |
| 3; 3; 5 | 3.9 | 29 |
| 3; 4; 6, twice | 3.7, 3.7 | 32, 29 |
| 4; 5; 8 | 3.4 | 38 |
| Second cluster: as now | 4.7 | 26 |
| A beat of 6, twice | 3.8, 3.5 | 31, 31 |
| A beat of 8 | 3.6 | 30 |
| A beat of 10 | 3.2 | 44 |

The log's cost fell by nearly half with the beat of 6. That of checks and the mesh hardly moved at any pace, since questions keep their own time. On paper that beat
adds no latency, and here it added 5 ms. It would probably still miss 2.5 fixed cores, and we had no quiet machine left to see whether 40,000 a second holds with it.
So `3347ce9` took it out again.

## Time slices

At full size our threads waited for a core as long as they ran. That is only 0.1 ms for each switch, but a wide round waits for the slowest of
about 80 wake-ups. Linux lets the running thread finish its slice of 2.8 ms, unless the waking one has asked for shorter slices. Asking needs no privilege.

| A thread that wakes every 0.5 ms, beside three that fill 60% of two cores | Its delay: p50; p90; p99 µs, in two runs |
| --- | --- |
| The usual slice | 98; 1,160; 4,460 and 98; 600; 4,320 |
| 0.1 ms | 91; 130; 290 and 89; 130; 220 |

So threads that only pass work on ask for 0.1 ms, and checks, the writer and HTTP for 0.7. Compactions and compilers keep the usual slice. We tried no other values.
On five nodes that shared eight cores with other work, at 5,000 a second, the median was 22, 25 and 28 ms without and 18, 21 and 22 with, in turns of 6 s. That is only a direction.

## Not built

| Idea | Why not |
| --- | --- |
| The sender's thread writes to the socket | It would spare about 1,300 of a graph node's 10,000 switches a second, and two hand-offs a round. Netty writes only on a channel's loop, so we would own TLS and partial writes |
| Urgent frames wait for the sockets' thread to wake anyway, or 1 ms | The same saving for about 0.5 ms a round. Only turns at full size can judge it |
| One message to the leader for each entry, when the writer is done | 200 fewer packets a second from each node, but 1 ms more for a transfer and for its verdict |
| The beat on many machines | Each node would have to learn the leader's phase and its own delay, which varies by as much as the gain |
| Our own HTTP/2 path under Vert.x | An added request costs about 15 µs now, of which it might save 5 |
