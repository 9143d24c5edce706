# What a stall leaves behind

This is how release 0.1.0 did it. Timed-out checks now [wait for an idle loop](who-owns-a-deadline.md#what-we-got-wrong).

## The problem

At full size and 20,000 transfers a second, losing the leader paused decisions for about a second, and then cost 7 to 11 s of refusals. Two
things stretched it. Steady traffic was let in through a stall of only 300 ms, so the nodes became crowded and the refused came back on top of the
new. And all that had timed out in the pause was checked at once, ahead of transfers that could still be in time.

## Options

| Option | Verdict |
| --- | --- |
| Newest first | Starves the old checks for as long as the load lasts, and their alerts are due in 5 s. Not built |
| A small window of late checks, refilled as they end | It takes whatever capacity there is, and so keeps the queues full. Not built |
| Call off running checks that time out | Doubles the cost of just the dearest searches. Not built |
| **Spread those that have not begun over 1.5 s** | Chosen. It adds the least load that still brings the alerts in time |

Steady traffic now gets in through a stall of about 900 ms. Ingest refuses at 256 checks that are 2.5 s old, not 1 s, and the next in line
waits for a backlog to clear before it takes anything over.

## Numbers

In the simulator, at 1,000 a second, all writers stall for 600 ms. These are the timeouts among the transfers that were sent after the stall, on three seeds.

| | Timeouts | Refusals |
| --- | --- | --- |
| All at once | 448, 656, 409 | 0, 100, 0 |
| Spread over 2 s, at least 8 to a lot | 171, 226, 257 | none |
| Spread over 2 s | 58, 91, 61 | none |
| Spread over 1.5 s | 54, 110, 75 | none |

## What we got wrong

- Our first story showed no gain at all. The simulator's capacity lay in the writers, so it had no backlog of checks to spread. Checks now have a cost too.
- A least lot of 8, meant to clear small backlogs at once, was two thirds of a small node's capacity.
- Over 2 s, the oldest came due before the spread reached them, and went in a burst that timed out 12 to 19 more. Hence 1.5 s.
- A leader that only stalls is not helped: it starts the countdowns late, so those checks have begun by the time they run out.
