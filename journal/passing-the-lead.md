# Passing the lead without timeouts

This is how release 0.1.0 did it. A new term no longer times anything out, so [the draining is gone](where-the-lead-goes.md#no-more-draining).

A new term times out every undecided transfer, because the countdowns were on the old leader's clock. So a leader that stops must drain first.

The first design (f5af226) had the leader drop new batches, wait for the verdicts, and hand over. Senders offered the batches again to the
next leader. In the simulator, where the lead passes within 25 ms, no transfer timed out. The guess behind it, that a real
handover fits in a deadline too, was wrong.

Ratis's own log showed about 55 ms for the vote, then 220 ms in which the winner sets itself up, and 70 ms more before followers took
its first entry. In another run a node loaded 481 classes on becoming leader for the first time. In a rolling restart nearly every leader is new to it.

A batch that has been sent can no longer be refused, so it can only time out. The second design stops transfers one step
earlier. The leader calls an intermission, and every node holds what arrives, refusing what has waited 60 ms. The next leader's first entry ends it.

Five nodes, 1.5 million transfers of history, 500 transfers a second, and SIGTERM to the leader three times:

| design | timeouts in the two seconds around each stop | refusals | slowest answer |
| --- | --- | --- | --- |
| Hold at the leader | 372, 191, 221 | 0 | 0.66 s |
| Hold at ingest | 9, 7, 86 | 80, 110, 241 | 1.3 s |

The machine's load average was between 35 and 160 on 32 cores. Seconds with no restart had up to 109 timeouts in the first run and 567 in
the second, so these runs cannot show whether the rest come from the handover. A refused transfer comes back after a second and gets its true decision, where a
timeout is a `review` for good. That is why the slower answers were accepted.

Having each node lead a throwaway Ratis group while it warms up [came later](replacing-a-leader.md).

## The first trip of a new leader

Later runs at 300 to 500 a second, on a machine with a load of 50 to 100, had nine hand-overs. Six had no timeout. One, ten seconds after a cold
start, had 17. The other two had 1 and 3, all sent in the last moments of the intermission: they had waited up to 60 ms, and then met a leader that was still
loading about 400 classes. So a node now holds transfers until a barrier has come back through the new leader, and for 45 ms at most.
Refusals lasted 0.12 to 0.42 s. With the throwaway group, the pause on eight machines fell from 0.34 and 0.39 s to 0.18 s.
