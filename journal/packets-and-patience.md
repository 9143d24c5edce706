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

At the client, 5,000 a second passed with a p50 of 67 ms and a p99 of 108, 15,000 missed, and 30,000 collapsed.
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

## Taking the packets out

We went back with a list of guesses about waiting: ticks, gaps and fetches. Reading the feed's code with the import's numbers beside it showed
something else. A node that heard nothing for 20 ms sent a fetch to the next member, and each fetch waited there for good. After any pause, and
between the large entries of an import, a node was so sent the same entry by up to five members.

| Change | Why |
| --- | --- |
| One member pushes to a node, a few spans ahead. In silence the others are only asked whether they have more | No copies of the traffic, and no entry waits for a request |
| Two nodes share one connection | With one for each direction, TCP answered each packet with one of its own |
| BoringSSL for the JDK's TLS | It is cheaper by the record and by the byte |
| Nodes that only keep the log build no mule filter, and get no client traffic | Every transfer waits for them three times |

With all four, 11 graph nodes and 5 for the log answered 10,000 a second at a median of 30 ms: saved at 8, announced at 16, and a commit in 2.7.
We did not measure the four apart, and the hosts were quieter than before, so the gain is not all ours. An import on those nodes ran at 480,000 rows a second.

## The slowest machine

At 30,000 a second on the same 11 nodes, one had 0.5 of a core idle and answered questions in 17 ms, while another had 1.6 idle and answered in 5.
The machines were of one make. Questions stay in their zone, so one slow node slowed a third of all checks, and 5 percent timed out.

We thought of having the leader hand out checks to the shortest queue. But a profile put two thirds of the check threads' time in answering, not
asking, and who answers needs no agreement. Each node now reports how long its threads keep work waiting, and askers move a share of their
shards to the least strained copy. Our first version went with a link that allowed bursts of four packets. It spread questions over twice the
peers, packets rose, and 30,000 a second collapsed on 11 nodes and on 19.

So we changed the settings every 15 s through one run at 22,000 a second, on 19 graph nodes at scale 0.02. Each row is the last 10 s of its turn.
The run was made once, while new machines were joining the network, and the rows marked * had a stall with refusals in them or just before.

| Gap on a link, ms | Burst | Positions in a run | Strained copies spared | p50 ms | p99 ms | Timeouts |
| --- | --- | --- | --- | --- | --- | --- |
| 2.5 | 1 | 6 | yes | 62 | 119 | 0.40% |
| 1.5 | 1 | 6 | yes | 48 | 89 | 0.025% |
| 1.5 | 1 | 24 | yes * | 47 | 96 | 0.54% |
| 1.5 | 1 | 64 | yes * | 44 | 75 | 0.27% |
| 1.5 | 1 | 24 | no * | 48 | 128 | 0.69% |
| 1.5 | 4 | 24 | yes | 47 | 83 | 0.011% |
| 2.5 | 1 | 24 | yes | 47 | 84 | 0.015% |
| 1.5 | 4 | 6 | yes * | 76 | 2,182 | 1.7% |

Giving one node a long run of positions mattered most, since its questions then share packets. Entries 6 ms apart instead of 4 only added 7 ms.
On five nodes runs of 16 made the simulator's flood time out, and they save nothing there, so they start at nine nodes.

## Not solved

- Five nodes on two cores still time out part of a paced `submit`. Idle, the leader alone uses over a quarter of a core.
- Packets, with the tunnels that carry them, still take about twice the processor time of the checks.
