# The price of moving the lead

## The problem

At full size the lead moved six times in 18 minutes, and the worst second, with 43,000 timeouts, was one of those moves. Nobody knew whether the stall came before the move or from it.
A run on 33 + 5 machines with the flight recorder, at scale 0.25 and 60,000 a second, showed that it came from it. The lead moved eight times in 320 s, and three quarters of all timeouts came in the 5 s after a move.

| Why it moved | Timeouts a second before | In the 5 s after |
| --- | --- | --- |
| The leader lost 0.5 to 0.7 cores to its host, four times | 500 to 1,100 | Up to 30,000 |
| The pings were slow, four times. Each deposed a leader of 13 to 26 s that was still compiling | 700 to 1,300 | Up to 4,600 |

Calm seconds had 200 to 500. After a move the median was 1,400 a second, and the mean over 5,000. So a move cost what 0.12 s of traffic is, or 0.44 s on average.
We had believed that it cost "some hundred transfers", from the 40 ms of its pause. But the new leader compiles on over a core for seconds. The worst was also alone in its site, and fed eleven readers.

## Options

| Option | Verdict |
| --- | --- |
| Keep [the rule of steal](what-slows-the-log.md#the-lead-goes-by-steal), with wider margins | Removed. The worst spell ever recorded, 20 s over 0.8 cores, cost 8,500 timeouts, which is about one move. No run had shown a gain |
| Give each new leader 30 s | Under a light load a move is free, and a starved leader would stay for nothing |
| Learn the price from the last move | The moves that we saw differ two hundredfold. Not built |
| Keep the followers' code for leading warm | It would mend the cause. [A longer drill](replacing-a-leader.md#why-a-new-leader-was-slow) gained little, and a real one needs the load of 33 nodes. Not built |
| **Stay until staying has cost the price** | Chosen |

That is the rule for renting skis: whenever the bad spell ends, it loses at most twice what foresight would have. The price is 0.25 s of the traffic above 10,000 a second, which is 5,000 timeouts at 30,000 and 12,500 at 60,000.
Both constants are rough. They rest on that one run, and on hand-overs at 3,000 a second that cost nothing. After a move that did not help, the price is four times as high.

The price is asked on top of the old wait, so no move comes sooner than it did. A leader that is of no use still goes after 0.25 s. By the figures above none of the eight moves would have been made. That is a replay by hand, which supposes that the spells would have ended as they did.

## A cheaper move

| Found | Cure | Gain |
| --- | --- | --- |
| The leader works out the placement each second on its front loop, where all entries wait. The recorder caught that four times, in stalls of 32 to 84 ms | Shards whose three nodes need nothing are passed over, a group at a time. The trim point is not worked out while it cannot have moved | For 39 nodes and 240 shards, in three runs: the second round takes 4 to 6 ms instead of 16 to 21, and the 200th 0.7 to 1.2 instead of 2.9 to 3.6 |
| Two of those four were a first round, loading classes | Every node works out one placement at its start, and drops it | Not measured |
| Ratis waits until the successor has synced all entries before it tells it to stand, and refuses while a seat moves. A leader that had met damage kept the lead for as long | The leader sends the call itself, behind the entries | With 7 ms between sites, from the decision until the election was won took 17 ms, and the new leader served after 42. No transfer of 3,000 a second timed out |

## What is left

While all machines are starved, as when twelve nodes start on twelve cores, one hand-over took four terms and 1.7 s. Each winner needed 300 to 500 ms to take office, and its voters stood meanwhile. We saw that only before the nodes were ready.
