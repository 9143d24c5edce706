# Who owns a deadline, and who checks

## The problem

In 0.1.0 the leader began a batch's countdown when it read the batch. Whatever held the batch up before that was not counted. In the
simulator, a leader whose front loop stood still for 400 ms approved after 410 ms, and a node cut off from it for a second after
1,010 ms. The only checker of deadlines looked at calm periods alone. Since the countdowns died with the leader, a new term also had
to time out everything under way, and a planned change of leader had to drain the cluster first.

## The deadline

| Option | Verdict |
| --- | --- |
| Let a resend shorten the countdown | Mends those runs, but only if a resend arrives in time. Not kept |
| Send the deadline as a wall-clock time | An answer would depend on two clocks agreeing. Not built |
| The owner replies before the commit | A dead owner's transfers could never be timed out by anyone. Not built |
| **Only the start of the node that read the request vouches for a verdict** | Chosen |

The price: when a node dies, the transfers under way at it time out, where another node's verdict used to count. Their connections
are broken anyway. The checker `LateIsTimeout` now holds every simulated run to the rule, with the simulation's own clock.

Entries of 0.1.0 carry format 4, and a change of term among them still times out all that is undecided, since that release showed
those rows. `ReleasedLogTest` replays such a tail.

## Who checks

The rota gave each position to a node in turn, and took turns away from strained nodes by a status 250 ms old. With it, every verdict
would now need one more hop, back to its owner. So the owner checks, and hands on only what its queue cannot take.

Simulated times, three seeds of 3 s, single requests at 4,000 a second, 0.6 ms a check. Nodes have one or two check loops. The rota is
as in `1812168`, the owner as in `5fb9370`. That commit also sends to the leader every 2 ms, where five nodes used to every 0.5 ms,
so the columns differ by two changes. We put the 3 ms in the first row down to the gap.

| Cluster and traffic | Rota: p50; p99 ms | Timeouts | Frames a transfer | Owner: p50; p99 ms | Timeouts | Frames |
| --- | --- | ---: | ---: | --- | ---: | ---: |
| 5 nodes, even | 12.8; 17.5 | 0 | 2.4 | 15.7; 23.1 | 0 | 1.5 |
| 5 nodes, all at one | 12.9; 17.6 | 0 | 2.2 | 17.5; 26.8 | 0 | 2.6 |
| 5 nodes, one with a third of its processor | 13.4; 112 | 230 | 2.3 | 16.9; 52 | 0 | 1.6 |
| 12 + 5 nodes, even | 23.0; 35.7 | 0 | 5.8 | 16.5; 23.5 | 0 | 7.1 |
| 12 + 5 nodes, all at one that only keeps the log | 22.8; 35.8 | 0 | 5.2 | 18.2; 24.7 | 0 | 5.4 |

The rota lost on many nodes because it gave one node a run of 36 positions at once. Its runs did fill packets better.

Bursts are the owner's hard case. These are requests of 20, at 2.1 ms a check, where the loops could do 3,300 a second. Each cell is
p50 and p99 in ms, and the timeouts. Admission was still that of 0.1.0 and refused part of the two higher loads, differently in each row.

| Choice of node | 1,500 a second | 2,200 | 2,800 |
| --- | --- | --- | --- |
| Rota | 19; 30; 0 | 36; 111; 0 | 46; 131; 16 |
| Owner, trusting a helper's last report for 500 ms | 43; 125; 25 | 64; 144; 1,477 | 64; 142; 520 |
| The report fades as its queue would drain | 25; 64; 0 | 42; 108; 0 | 49; 121; 8 |
| **And grows with what the owner adds, at the helper's own cost for a check** | 22; 68; 0 | 24; 88; 0 | 34; 96; 0 |

The two middle rows were steps of one change, and were never committed.

## Sending again

0.1.0 sent all unsaved batches again after 50 ms, and all unrecorded verdicts every 50 ms, so a stalled leader woke to several copies
of everything. Now silence only sends a probe: the newest batch, or a barrier. All goes again when the log proves a loss, or the leader
changes. When the leader's front loop stands still for 300 ms, the nodes receive 211 bytes a transfer over the run, against 176 with no
fault. Before, it was 277 against 200. A ticket now asks its id's shard only once its timeout is in the log.

## What we got wrong

- We took the cost of a check for a constant, 0.1 ms. On a slow or cold machine one lot of 16 was then 34 ms of work on one loop. Each loop now times its own checks.
- A helper reports its queue just after a burst, which is its worst moment. Remembering that made all helpers look full.
- We expected timed-out checks that begin one turn at a time to leave the new ones alone. After all writers had stalled for 600 ms at
  1,000 a second, 433 later transfers timed out over three seeds, against 123 with the even spread of [0.1.0](arrears.md). In `c7c36f4` it is 52.
  There they wait until the loop has nothing else to do, for 1.5 s at most, but hedges and admission changed too.
- We gave hedges of checks no budget, trusting the test "the other node has no queue". Under load 40 to 50 percent of all checks ran twice.
