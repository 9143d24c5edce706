# Rationing that ends

This design was replaced by [one queue before a concurrency limit](one-queue.md). Its code is in `25ff440b`.

## The problem

[The design before this one](admission.md#one-rule-from-measured-queues) had been tuned in the simulator alone. On real machines its refusals fed themselves: a
ten-minute run at full size had 731,000 in one spell of 45 s, with idle cores. Beside one bank's hard searches it refused another sender. And its stories went
red at any small change of timing.

The real runs below used 11 graph nodes and 5 log members on virtual machines of 3 cores, at scale 0.02, with `Flood` on two more machines. Its 40 banks try each
request seven times, from 10 ms on. Each figure is one run. The hosts' speed drifted by a third, and the graph grew denser as we went.

## What an open door shows

With admission taken out, we raised the load by 500 a second each second. The queue is that of the check loops, in the worst group.

| Offered a second | Queue | p50; p99 ms | Timeouts |
| ---: | ---: | --- | ---: |
| 14,000 | 1 ms | 56; 112 | none |
| 19,000 | 5 ms | 64; 134 | 0.4% |
| 21,500 | 11 ms | 77; 161 | 4% |
| 23,000 | 22 ms | 101; 186 | 15% |
| 28,000 | 80 ms and more | 161; 221 | 90% |

So a real cluster has no edge, and queues of 10 ms already cost timeouts. The simulator's cluster has a sharp edge, and bears 30 ms.

Then the fault, in requests of three. The old rule carried 24,000 a second at 0.3 percent timeouts, met one slow second, and from then on decided 16,000 of the
same 24,000. It began to refuse when the 97th percentile passed 130 ms, and then steered for about 105. A load between the two could enter but never leave.

## Options

| Option | What happened |
| --- | --- |
| A fixed rate, evenly paced | At 17,600 a second: 5 to 13 percent timeouts, and 70 while the code was cold. At 22,000: 26 to 97. A rate does not yield when the hosts slow down |
| A fixed window, in turns with that | At 110 a node: 14,400 to 17,100 in time, with 1 to 3 percent timeouts. At 150: no more in time, and 7 percent. So a window, but the right one is narrow, and must be found |
| A window steered by each node's own 90th percentile | The windows drifted apart, from 13 to 320, and swung with a period of a second. 13,000 in time, 3 percent timeouts |
| **One percentile for all nodes, and less gain** | Windows of 88 to 115. Chosen (fb9131b) |
| No cuts while a backlog drains | A slow drain held the window wide open, and 9 percent timed out in the simulator. A floor under the window does that job |
| A flat patience of 1.5 or 2 s for any long queue | A creeping load timed out four times its limit, and at half speed the backlog took too long to drain |
| **A budget of timeouts, which a stall adds to** | Chosen. It replaces the signs of a stall and the time to drain that they earned |
| After a long stall, ration but keep the window open | Refusals ended 4 and 5 s after the thaw |
| **Keep it shut until the backlog is worked off** | 3 s, twice, in turns with that. Chosen (fc74097) |
| Gather the replies to refused requests for 25 or 100 ms | From 11 percent fewer to 7 percent more in time, which is the noise. Dropped |
| Begin rationing after a cold start | It refuses a crowd that a warm cluster carries, which `StartingTest` forbids. Dropped |

Only the chosen ones were committed. The rules now are:

| Part | Rule |
| --- | --- |
| `QueueDelay` | One delay for the cluster: what slow answers take beyond 70 ms, but no less and no more than the measured queues explain |
| `Congestion`, `Offers` | Overload is a surge of a fifth with a backlog, or 175 ms' worth of timeouts while the cluster is at work and its backlog does not shrink |
| `Window` | One target, whatever began the rationing. That ends a second after the last refusal |
| `FairShares` | Who is within a share passes. A sender with many hard searches never is, and then the others are spared |
| `SlowStart` | A jump waits at the door for up to 150 ms. A pause of the log holds nothing |

We had hoped to halve the code. It is as long as before, about 1,000 lines. Each attempt at a plain bound needed the same four answers back: stall or flood,
whose flood, how wide, and what to do before a queue shows.

## In the simulator

The same 67 stories of overload and stalls, with every seed shifted six ways. Six of the stories are new or restored: a load held at 120 percent, and all writers stalled for 2 s.

| | Failures in 402 | Of those, in the 61 older stories |
| --- | ---: | ---: |
| Before | 49 | 20 |
| Now | 4 | 3 |

## Hard searches

Shares count transfers. A bank that sent 300 hard payments a second looked no larger than an honest sender of 300, and both were refused. Sparing those who had
not grown was not enough, since by then the hard bank had been there for two seconds. Five nodes on eight cores, under the promise check's tenfold hard searches:

| | Calls of others refused | Timeouts of others |
| --- | ---: | ---: |
| Sparing those who have not grown | 40 | 191 |
| And rationing a sender with 16 unfinished hard searches as soon as queues are long | none | 59 |

A search counts as hard only after some work, and the count travels with the node's status, so the first half second is still lost.

## What a refusal costs

Under three times the capacity, seven tries make about 14 refused requests for each one that is decided. A profile gave the HTTP threads 40 µs for each request, and
the virtual network took more than that again. With 95,000 refused requests a second the cluster decided half of what it can, under any rule, a fixed window too. With 20,000 it decided
three quarters. To keep 80 percent against single requests, a refusal would have to cost a seventieth of a decision. No rule of admission can give that.

The same cost makes a crowd that never gives up slow to clear. Refused work is not gone, so after a stall of 2 s at 70 percent it needs at least 4.7 s of the spare capacity,
and its retries use some of that. Our own client made it worse: refused calls came back within 20 ms of each other. Spread over a second or two, the same run
decided 15,500 a second where it had 12,500, for the first nine seconds. Neither recovered, at a load that was by then above the sustained rate.

## Not cured: flagging a hub

`bench/flag_hubs.py` ran twice on those machines at 10,000 a second. On warm nodes, flagging a holder of a wide identifier refused nobody. Flagging the hub of two million
payers timed out 5,200 in a second, and refusals then went on to the end of the run, 20 s later, with 4,000 to 10,000 decided a second. Half a minute after a
restart it was worse: refusals began with the script's own payments around the hub, before any flag, and alerts came up to 31 s after their transfer was due.

We did not trace it. Our guess is that those few payments make the queues, are within their share by number, and do not count as hard. The window then shrinks
for everybody else, in vain. Charging each sender the time that its checks take, in place of their number, is what we would try next.

## What we got wrong

- We blamed the window for sending transfers in convoys, and nearly replaced it with a rate. The turns above took four minutes and showed the opposite.
- Sparing banks that offer what they usually do made a flood "usual" within three seconds. They are now chosen once, when rationing begins.
- While every copy of a shard was behind, refused requests did not count as demand. So all banks were within their share when it moved again, and 6,000 got in at once.
- A surge of a tenth looked safe. But rates over half a second are a period off either way, and with a ramp that was enough: two runs at full size had 6 and 27 refusals (cured in 64128cc, by inference).
- The first flood after a start often decides a third less than the second. We suspect that the code for refusing is still cold.
