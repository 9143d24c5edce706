# Fewer packets between nodes, and fewer threads on their way

## The problem

On 33 + 5 small machines, most busy cores hardly depended on the rate. At scale 0.1, `37b8aaa1` took 57 cores at 30,000 a second and 72 at 60,000, and sent 132,000 and
145,000 packets. A graph machine switched threads 48,000 times a second, of which 11,000 were ours and the rest mostly the tunnel's, which follow the packets.

We counted packets by the message that caused them (`305f7dbc`), and worked out what each cause needs. For one of 33 graph nodes and a second, at 30,000:

| Cause | Needs | Sent | How we know |
| --- | ---: | ---: | --- |
| Questions and answers to the ten peers of its zone, at about 10 ms a trip | 1,000 to 1,250 | about 2,900, with the next row | The total, less the other rows |
| Urgent ones | about 450 to 750 | | 0.25 to 0.42 messages a check, and their answers |
| To the leader | 250, one for each entry | 450 | By the gap |
| From its feeder | 250 | 250 | |
| Pings of presence | 50 | 150 | By the period |
| Polls of the leader, confirmations, loads, news of legs | 100 | 150 | By the periods |

Ten links at one packet in 8 ms cannot send 2,900 packets. **Much of the rest went to other zones.** An asker leaves its home copy when another is 30% and 3 ms quicker, and it timed whole round trips.
On a busy link those include two waits for a tick, and an idle link sends at once. So every idle link looked 8 ms quicker, and got questions until it was as busy as home. The margin was set
when a tick was 3 ms, and nobody looked again when it became 8.

## What we changed

Counts are a second's, summed over 12 graph nodes and 5 for the log, as processes on 18 cores. The loopback delayed each packet by 0.8 ms. The scale was 0.001, and the rate 2,500 a second, which
loads each link about as 19,000 would at full size. A node has three peers in its zone there, and not ten. **Each run was made once, on a machine that was busy with other work**, so we give no times.
The rows marked * are from one cluster whose nodes changed that one setting between runs of 12 s. With all changes on, two such runs differed by under 1% in questions' packets.

| Change | By itself |
| --- | --- |
| * Copies are compared without the waits for packets. Each link adds how long it held a question or an answer to a field at the frame's end, as PTP's transparent clocks do | Packets of questions: 6,880 to 4,520. A trip's median rose from 8.5 ms to 9.9, since the idle links really were quicker |
| A link rests after each packet. Before, a busy link whose tick found nothing became idle, and then sent twice in a tick | Not counted apart. We suspect that it is most of the step from 8,810 to 6,880 |
| * The two ends take turns: a link whose last packet is unanswered rests a tick longer | Bare acknowledgements: 0.41 for each packet to 0.39, which is near the noise |
| * Small messages are answered on the thread that read them | Switches of the check loops: 11,800 to 8,800, and no more on the sockets' thread |
| The front loop runs on the main line's thread, and questions have a line of their own | Switches of the sockets' thread and the front loop together: 35,600 to 23,400, with the fewer packets |
| From 13 nodes on, offers wait for the writer's next report, which no longer waits for a gap | Packets to the leader: 3,590 to 2,720. On 38 machines, 9,600 and 11,400 to 6,200 and 6,000 in two overloads. A transfer waits about 2 ms longer to leave |
| Two nodes without a seat ping each other less often while transfers flow | 1,030 to 800. The gap is 340 ms there, and 750 at full size |
| * Ordinary answers do not end a check loop's *nap* of 2 ms, while they come over 1,000 times a second | Nothing, since three peers never send that often. On 38 machines the two loops that check woke 49,000 and 52,000 times in two overloads, against 51,000 and 62,000. That is only a direction |
| **All** | **Packets: 19,100 to 13,800. Switches of these threads: 51,800 to 32,100** |

Urgent frames have no tick of their own. At 60,000 a second a link carries about 150, so a tick of 2 ms would merge one in seven and delay them all. They leave at once up to 330 packets a second on a link, and
share the ticks beyond that. A search that knows early that it will be long can call `Reads.hurry`, which spares it two slow rounds.

### Answers on the sockets' thread

Every packet of a node waits while that thread answers, and [a loop in a long task](holding-thirty-thousand.md#a-loop-with-no-queue-may-still-be-busy) once doubled the timeouts. At 100,000 a second the answers
need more than a core. So the thread takes only messages of up to 16 brief questions, and only for a quarter of its time. The loop that only answers stays, for the rest. We tried no other share.

Clusters under nine nodes do not get it. On five nodes at 3,000 a second it saved 800 of 15,300 switches, and no processor time that showed. It also made the simulator's flood of costly mule checks on two shared cores
refuse one transfer of the other bank. That story is marginal: of seeds 1 to 4 it failed on one without such answers, on one with them, and on three when they stopped behind a queue of 2 ms.

### What the first version got wrong

- **It rested as long on five nodes as on 38.** That took a trip from 6.6 ms to 9.3, to save 400 packets a second. With rests a tick shorter it took 6.2 at 10,000 a second. Now few busy links rest less.
- **Pings of presence rose in an overload**, from 6,200 and 8,800 packets a second on 38 machines to 7,700 and 12,100. Each reminder also doubted its node, and those pings had travelled with the questions. Now only silence casts doubt, and not an answer that overtook another.

Neither cure was measured afterwards.

### On 38 machines

The one comparison so far gives no verdict. The nodes were not warmed, so 80,000 and 85,000 a second met cold compilers, and both builds collapsed. The old one sent 125,000 and 160,000 packets a second,
and the first version 118,000 and 125,000, at other throughputs. The first version timed out more: 5.2 and 7.9 percent, for 5.0 and 2.6. **In an overload nearly half of its packets were urgent**, since slow
checks grow old, and the cap on each link hardly bound. A budget for the whole node, spent on the oldest checks first, is the next thing to try.

## No schedule beats the others by much

We had hoped that aligned ticks, or answers that leave at once, would halve a round for the same packets. A model of one node and ten peers says no. It has hops of 1 ms, rounds of one to five messages,
38 or 76 urgent questions a second on each link, and TCP's bare acknowledgement for every second packet in a row.

| Schedule | Segments a second, at 38; 76 | Mean round, ms | Their product, against the first row |
| --- | --- | --- | --- |
| One tick of 8 ms, as before | 2,160; 3,210 | 10.6; 9.5 | 1; 1 |
| One of 12 | 1,800; 2,780 | 13.7; 11.4 | 1.07; 1.04 |
| One of 8 that skips a link which has just sent | 1,950; 2,730 | 11.6; 10.5 | 0.98; 0.94 |
| Each link rests 8 ms | 1,970; 2,700 | 11.7; 10.5 | 1.00; 0.93 |
| Answers at once, and questions every 12 ms | 2,130; 3,110 | 10.5; 9.4 | 0.97; 0.96 |
| The same, every 16 ms | 1,850; 2,880 | 12.3; 10.6 | 0.99; 1.00 |
| Turns: a rest of 4 ms, or 12 out of turn | 2,240; 2,990 | 9.4; 8.9 | 0.91; 0.87 |
| Turns: 8, or 20 | 1,710; 2,410 | 12.3; 11.5 | 0.92; 0.91 |

A round needs a packet each way, so packets and waiting trade almost one for one, and turns gain a tenth. We took 8 and 12, since a link whose other end has nothing to say should not hold a frame for 20 ms.
**So an ordinary round is no quicker than it was.** Rounds get quicker only by being urgent, and those now pass two changes of thread where they passed four.

## Not built

| Idea | Why not |
| --- | --- |
| Ticks at the same instants on all nodes | The best such schedule takes three packets a round for four. But a node would get all of a tick's questions at once, which at half load is half a tick of work for urgent ones to wait behind |
| Followers pass entries on before the commit | The commit still needs its own packet to each node, so that doubles the feed's packets and saves no hop |
| That, and the leader tells every node of the commit | Four hops for five. But the leader would send 33 packets in a row at about 100 µs each, which is longer than the hop |
| Followers count each other's acknowledgements | It saves the same hop, by changing who may call an entry committed |
| Offers go through the feeder, on the feed's connection | No bare acknowledgements, and 1,000 packets a second at the leader. It adds a hop and a wait to each of three trips |
| Nodes time their offers to the leader's next entry | All 33 would arrive together, and take the leader as long to read as the wait that they save |
| Leave a byte unread, so that Linux acknowledges less | It would depend on one branch of the kernel, and on packets of 60,000 bytes |
| Any thread writes to the socket | We would own TLS and partial writes. The two loops that write most now run on their sockets' threads instead |
| The feed is served on the sockets' thread | It reads old entries from disk for a node that lags, which would stop that member's front loop |
