# What many machines, and too few cores, cost

## The problem

On one quiet machine messages are nearly free. We ran two other shapes: 29 graph nodes and 5 for the log, on four-core virtual machines
whose traffic goes through tunnels, and five nodes on two cores. Both were far slower than their checks explain. Timers in the code gave
each stage's share. These are single runs on noisy hosts, which at times stole over half a core.

## Where the time goes on 34 machines

`meridian` at scale 0.05, with ZGC. Medians in ms since a transfer arrived, as ranges over the nodes that we sampled.

| Offered | Saved | Announced | Answered | One commit, at the leader | One question | One check |
| --- | --- | --- | --- | --- | --- | --- |
| 3,000 a second, just after a start | 14 to 24 | 42 to 52 | 78 to 89 | 8 | 4 to 6 | 8 to 12 |
| 15,000 a second | 19 to 29 | 50 to 61 | 94 to 109 | 10 | 5 to 7 | 11 to 16 |

We had budgeted 15 ms for the three commits. They and their delivery take about 70. A commit is 8 to 10 ms, but around each lie a tick on
the way to the leader, the gap between entries, the notice of the commit to a follower, and that follower's answer to a waiting fetch.
The notice waits longest, since it needs some copy of every shard. The search, where we expected the trouble, is an eighth of the median.
With 130 ms in all, a check of eight rounds then has no slack, and that is where the timeouts come from.

## What we changed

| Seen | Cause | Change |
| --- | --- | --- |
| An import ran at 150,000 to 340,000 rows a second with most cores idle. The log carried about 50 full entries a second, over twice what the rows need | By our reading, chunks queued at the leader for longer than the 50 ms after which they were sent again | A chunk waits 300 ms longer, unless live transfers are held up behind it |
| Imports paused often | Among 34 nodes, one is nearly always 100 ms behind | With no live traffic they allow 700 ms. On its own this gained nothing |
| The tunnels took about a core on each node | By our count, pings were half the packets: every check over 20 ms old had its owner pinged | Only an owner with no verdict in the log for 20 ms is pinged |
| On two cores, ten questions were sent again for each one answered first time | A fixed patience of 15 ms | Patience is a multiple of the median round trip. Repeats fell to one in eleven |
| On two cores, 80 entries a second took half the machine | Each entry costs every member a sync and several messages | Nodes that share a core keep one entry under way |

The first of these was not measured again. Sparing the pings did not show either: the same run gave a median of 99 ms before and 90 after,
with 3.4 and 3.7 percent timeouts, and the gap between entries had changed too.

## What we got wrong

To tell that an owner was at work, we first looked at whether any position of its turn had just been decided. But when an owner stops,
other nodes decide its positions, and a node that had not noticed yet took that for a sign of life. The simulator's flood showed it as one
stray timeout. Verdicts now name their checker.

We first gave a chunk 2 s. The fixed seeds passed, but 51 of 20,000 new ones did not: one lost chunk held up all batches behind it, until the
node thought itself cut off. A 52nd showed that a leader gave up the lead after its writer had stalled for 1 s, which refused transfers during a
stall that nobody should notice. It now waits 5 s. All 52 are kept as tests.

## Not solved

- Five nodes on two cores still time out a tenth of a paced `submit`, and most of the first request after a start. Idle, the leader alone uses
  over a quarter of a core.
- On 34 machines 5,000 a second met the bar, and 15,000 did not. The next things to try are pushing the log to nodes rather than answering their fetches, letting the
  leader tell them of commits directly, and sending reports and verdicts without waiting for a tick.
- Every node decodes and hashes every event, about 2 µs each on the writer. That caps an import near 400,000 rows a second at any size.
  [A node's share of an import](a-nodes-share-of-an-import.md) takes this up.
