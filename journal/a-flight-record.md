# A flight record, and what the bursts are

## The problem

At full size and 60,000 a second, 0.55 percent timed out, and half of those in a twentieth of the seconds. Metrics that are read every two seconds could not say what a node had done in such a second.
Each trip through the log also took 15 ms, over a network whose least round trip is 2.

## The first question for many machines

One machine has no steal that differs by node, no tunnels and no feeder with eleven readers. So: on 33 + 5 machines at 60,000 a second, which node is held up in the worst seconds, and by what? And where does each millisecond of a trip go?
A quarter of the data is enough, since the log carries the same bytes. Fewer nodes are not, since the log's pace and the feed's fan-out follow their number.
