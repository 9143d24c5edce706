# A flight record, and what the bursts are

## The problem

At full size and 60,000 a second, 0.55 percent timed out, and half of those in a twentieth of the seconds. Metrics that are read every two seconds could not say what a node had done in such a second.
Each trip through the log also took 15 ms, over a network whose least round trip is 2.

## The first question for many machines

One machine has no steal that differs by node, no tunnels and no feeder with eleven readers. So: on 33 + 5 machines at 60,000 a second, which node is held up in the worst seconds, and by what? And where does each millisecond of a trip go?
A quarter of the data is enough, since the log carries the same bytes. Fewer nodes are not, since the log's pace and the feed's fan-out follow their number.

## The second question

The first run showed bursts after moves of the lead, and that fewer entries are quicker. With six seats, those cures and the search's: what is left of the bursts, which gap between entries is best, and what does each cure of the steady tail gain?
And how much of a cold start does a longer rehearsal take away? The same machines and data are needed, for the same reasons. Settings change on all nodes every five seconds, so that all meet the same steal.
