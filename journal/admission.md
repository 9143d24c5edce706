# How much to let in

## The problem

Under overload ingest must refuse quickly, and what it lets in must still be decided in time. At a rate that the cluster can sustain it
must refuse nothing, even through a pause of the collector. The cluster's capacity is unknown, and depends on the machines and the data.

## Options

| Option | Verdict |
| --- | --- |
| A fixed bound on transfers under way | Right for one size of machine only |
| A bound of twice the recent use | A stall of 60 ms refuses transfers that would have been decided in time. Not built |
| Two modes: a loose bound while queues drain, and the recent rate times 50 ms once a queue stands (commit d9941f0) | Collapsed; see below |
| The same, but shrinking while the mean is over 70 ms and growing otherwise (commit cc79fc3) | Better, and still collapsed on slow machines |
| That, with a second threshold for creeping up (commit 1e3e121), or with one for the tail | Each passed one test and failed another |
| **Two modes, and one signal: steer the 95th percentile to 15 ms above what is usual, or 55 ms** | Chosen |

A queue *stands* when most answers stay slow for 300 ms, or are slow while the bound is reached. A short stall does neither.

## What failed

We had assumed that a decision takes about 20 ms when nothing queues. On five four-core virtual machines, with a round trip of 2 ms and
up to half a core stolen by their hosts, it took 35 to 70 ms. A bound of "rate times 50 ms" then gives a lower rate, which gives a lower
bound, down to the floor. Offered 8,000 a second, which it had nearly carried before, the cluster decided about 2,500 and stayed there,
while retries of the refused kept it in that mode.

With a fixed threshold of 70 ms the same happened whenever the machines were noisy: offered 4,000 a second it decided 1,100 to 2,100, and
a tenth of those still timed out. Refusing does not cure a slow machine. So the target follows what is usual, and the node learns that
whenever it refuses nobody or is near its floor. `AdmissionTest` keeps that case, but only after 5 s of calm traffic.
Flooded from its start, the same model falls from a capacity of 10,000 a second to 224, and needs 14 s to reach it. That is not solved.

Steps of fixed size probed until some answers timed out, and then backed off. A step that shrinks as the tail nears the target does not.

The simulator found another: while the whole cluster refused because checks had backed up, the quiet looked like calm, and each pause
ended in a new burst of timeouts. A refusal for any cause now keeps a crowded node crowded.

## Where it stands

The simulator offers 40,000 a second to an idle cluster that can take 4,000. With a floor of 1,000 a node, about 6,000 transfers timed
out at once, and a fifth of the rest for 3.5 s. Now the floor is 300 for each check loop. On six seeds, 2,700 to 3,400 time out, nearly
all in the first second. After 1.5 s the cluster runs at its capacity, with 0 to 2 timeouts in 14,000 at a target of 65 ms, which is why the target is 55. The onset is still a miss: an idle
node cannot know what the cluster will take, and a lower floor would refuse harmless bursts.

## Large requests

Lines of a request of over 100 are not refused but wait, and their deadline starts when they are let in. They have a window of their
own. At first it had its own rule, and grew only while nine answers in ten took under 45 ms. That failed in the same way: on a busy
machine it stayed at 16 lines, and `submit` managed 260 a second. It is now steered like the bound, with a cap of 95 ms on the tail.
