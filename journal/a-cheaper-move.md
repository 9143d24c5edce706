# A cheaper move of the lead, and an earlier one

## The problem

At full size and 30,000 a second, a slow leader cost 5,500 to 7,700 timeouts, and once 10,450 refusals. We had put that down to the move, and to its successor's cold code.

## A move is nearly free at that rate

On 33 + 6 machines at 30,000 a second we passed the lead six times, 10 s apart, under sound leaders. Five of the successors had not led since their start. **No move showed in the timeouts:** the 10 s after each had 32 to 63 timeouts, and the 10 s before the first had 35.
The clients' p99 rose to between 103 and 125 ms for a second. Two successors then had a median of 60 to 70 ms for two or three seconds.

So the bursts were the waiting. A slow leader [stayed until it had cost the price of a move](the-price-of-a-move.md), and that price was 5,000 timeouts at this rate. It came from one run at 60,000 a second, on five seats. We have not measured a move at that rate again.

## The rule now

| Was | Is | Why |
| --- | --- | --- |
| The price is 0.25 s of the traffic above 10,000 a second | 25 ms of all traffic, which is 750 transfers at 30,000 | Above. It is not zero, since a heavier load makes a move dearer |
| Only timeouts pay it, as far as the nodes' trips explain them | The trips alone pay it | Timeouts show 130 ms late, and never if admission refuses instead |
| The hold of 1.5 s comes on top | A sixth of it | At this rate the hold alone could cost 11,000 |
| A node of 39 pings the members every 0.28 s | Every 85 ms while its trips take over 33 ms, and once more afterwards | Members hear opinions only by the pings. In the simulator, with 38 nodes and 40 ms more at the leader, the lead moved after 0.70 to 0.73 s for 0.82 to 0.83 |

Up to 10,000 a second only the pings have changed. **No slow leader has met the new rule on real machines yet.** A leader that suddenly times everything out still costs more than 2,500 transfers, since those are 83 ms of traffic.

## The successor's code

Java leaves branches that were never taken out of its optimised code, and throws that code away when one is. Fifteen nodes on 32 cores got 8,000 a second, and the lead went round their six log-only members, in six runs. Cells are of the 6 s after a member's first move.

| The member's compiler | Traps that it hit | Optimising, s | Its front loop, ms a second |
| --- | ---: | ---: | ---: |
| As it was | 54 to 97 | 2.0 to 4.0 | 180 to 300 |
| **Without traps. Kept** | 6 to 11 | 1.2 to 2.0 | 190 to 300 |
| That, and quick compiling after 30 calls for 200 | 6 to 12 | 1.7 to 3.2 | 170 to 310 |
| Only the quick compiler | 0 | 0 | 270 to 480 |

Those runs were nearly overloaded, and their timeouts rank nothing. At full size, two members without traps optimised for 0.9 and 1.3 s after their moves, and three with them for 1.2, 1.2 and 3.2.
So that is less compiling, and **no gain in timeouts has shown.** [On graph nodes](sixty-thousand.md#compiling-without-traps-lost) it costs 5 to 20 percent of the processor, so only log-only nodes get it.

## Less for the leader

A follower now [counts the syncs itself](a-shorter-trip.md), so a commit no longer waits for the leader's machine. But the leader has more to do than before: at 30,000 a second it keeps 1.8 cores busy, where it kept 1.3, since it makes twice the entries.
Most of that is one message from each node for each entry. We found no way to take those off it that does not add a crossing.
