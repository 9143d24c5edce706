# Replacing a leader quickly

## The problem

On eight machines, losing the leader stopped all decisions for 0.34 to 0.92 s, and for about a second at full size. At 30,000 transfers a
second each 100 ms costs 3,000 timeouts, and ten minutes allow 18,000. Ratis's source and its own log lines showed where the time went.

| Step | Cause |
| --- | --- |
| Noticing | A follower sleeps a whole time-out, and only then asks whether that long has passed. So 200 to 300 ms means 200 to 600 |
| A leader that hears nothing, or whose disk is stuck | Its heartbeats go on, so no follower objects. It must notice by itself |
| Taking office | [About 290 ms](passing-the-lead.md), mostly loading classes. Votes also needed new TLS connections |
| Finding the leader | Followers name it before it takes proposals. What they sent was dropped, and sent again 50 ms later. The rest heard by polling |

## Options

| Option | Verdict |
| --- | --- |
| Shorter Ratis time-outs | They also decide when a leader resigns, and cold JVMs [already go through several terms](log-library.md#failures). A deaf leader would stay. Not built |
| Refuse transfers during an election | It turns timeouts into refusals, which break the target too. Not built |
| **Our own watch on the leader, which starts Ratis's election** | Chosen |

Only a new commit, or a good answer to a hail, counts as a sign of life. That one rule covers a frozen leader, a deaf one and a stuck disk.
After 100 ms without one, a follower asks the others to back it. Each backs one at a time, and only a log at least as long as its own, so the
vote does not split. With two backers it uses the call by which a leader hands over. Raft's votes still decide, so a wrong guess costs only time.
The patience is twice the longest recent silence, if that is more, so noisy machines fall back to Ratis's timers.

Beside that, a starting member drills elections in a throwaway log of five, keeps connections to the others open, and announces its lead to all.
Nodes send again when they hear its own claim. From standing to ready took 38, 72 and 112 ms in three traced elections.

The hails have since gone: [a heartbeat now says whether entries are waiting](log-transport.md#what-an-entry-needs).

## Results

The promise check, at about 250 transfers a second on the same eight machines, once for each column. Their speeds differ twofold.

| | `3b3ee3d`, before | First version that worked | `6b01365` |
| --- | --- | --- | --- |
| Pause when the leader is killed; frozen, s | 0.52; 0.42 | 0.16; 0.20 | 0.24; 0.21 |
| When it is cut off, either way or both | 0.36 to 0.92 | 0.17 to 0.45 | 0.16 to 0.32 |
| When its disk is slow | 0.34 | 0.25, 0.40 | 0.24, 0.41 |
| When it is restarted | 0.34, 0.39 | 0.18, 0.18 | 0.15, 0.17 |
| Longest pause when it is spared | 0.21 | 0.14 | 0.14 |
| Ordinary load: p99, ms | 146 | 184 | 105 |
| Ordinary load: timeouts | 327 of 86,893 | 1,976 of 85,771 | 40 of 104,008 |

Nearly all timeouts of the middle run followed [a start of all](warm-up.md#when-all-start-together). The last run had 80 s more of calm, after its starts.
Its logs show no change of leader that a fault had not caused, the flood included. Five of its faults that spared the leader still missed the limit of 0.1 s.
Gaps of 0.08 to 0.11 s also come between faults, since the clients begin only 40 stories a second, so this load cannot show a pause of tens of milliseconds.

At 8,000 a second, near what those machines can do, a frozen leader cost 1,538 timeouts and a killed one 3,064. A frozen follower cost 33, and a killed one 145.
That run had no other election in two minutes, though its p99 was often over 150 ms. We have no such run from before the change.

## What went wrong

- **The first version deposed the new leader too.** Suspicion ended only with a new commit, and the next leader's first entry came before its first
  commit. A follower stood against it 35 ms after accepting it, and the pause was 0.7 s. A new term now clears the suspicion.
- **One election failed, with only three members left**, and the pause was 0.45 s. We believe that the deaf leader sent a backer one more entry,
  after which it could not vote for its candidate. We did not stage that. A backer now refuses the old leader's entries for 30 ms.
- **A killed leader is noticed hardly sooner than a frozen one.** A refused connection skips the 100 ms, but the pauses were 0.16 and 0.20 s. Probably the
  kernel frees the heap before it closes the sockets.
- **The hand-over from a slow disk did not fail**, as we had thought. Ratis reports a time-out after 300 ms, while the successor was leading after about 100.
  The time went into noticing. That disk synced every 100 or 200 ms, so commits never quite stopped. The leader now gives way after 250 ms, not 400, though the longest pause stayed at 0.4 s.

## A second fault soon after a cut

The promise check had seen [a new leader stand still](promise-check.md#a-new-leader-that-stood-still) for seconds, until about when a connection to the old
one timed out. That was a coincidence: nothing waited for that connection. The fault before it had cut off a leader and a follower, so we played those two
faults in turn, eight times each, with Ratis's own log lines on. Five nodes shared four cores.

| Found | Cure |
| --- | --- |
| **Two that were cut off together held about 37 entries that never committed.** Ratis looks for where two logs agree by one entry a round trip, with 50 ms between trips after the tenth. A new leader that needed one of the two waited 2 s | A member that disputes an entry asks from its last commit, and goes back by 64 at most, since after a restart it knows of none |
| A member that led again used its last term's connections, from which TCP was still backing off. It lost the term, or kept it by heartbeats and committed nothing | Each term dials afresh |
| Replacing a silent connection took 3 s, for which Ratis went on sending on the old one | It is closed at once, but not within 2 s of being dialled |
| A backer refused the winner's first entry, if a heartbeat had come before it | A new term ends the pledge |
| A beaten candidate answers the winner only when its own election ends, up to 300 ms later if a voter is down | It stops waiting when it gives way |

| Commit | From the fault until the new leader could commit, in 16 faults |
| --- | --- |
| `64a9ede`, before | 0.90 and 1.33 s, both on old connections. The rest 0.24 to 0.38 |
| `bab7b39`, all but the first cure | **1.56 to 2.43 s in seven.** The rest 0.22 to 0.44 |
| `67dd64c`, all | 0.23 to 0.41 s |
| `75f4fdd`, again | 0.25 to 0.42 s |

So our first answer, the old connections, was a real fault and the wrong one. The middle run showed what had been reported, with all nodes unready under a
leader that the others had named. We take that for the same cause, but the first runs had no such logs, and `64a9ede` did not stand still here, in these faults or
in four runs of the first command. Ten runs of that command on `75f4fdd` gave these, for "the leader is not heard":

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Until the new leader logged its lead, s | 0.35 | 0.27 | 0.35 | 0.39 | 0.29 | 0.28 | 0.50 | 0.26 | 0.26 | 0.38 |
| The check's longest gap in decisions, s | 0.53 | 0.73 | 0.48 | 0.48 | 0.63 | 0.75 | 0.58 | 0.51 | 0.71 | 0.47 |

Their other faults of the leader took 0.22 to 0.50 s by the first measure. The second reached 1.24 s there, but it counts time in which the light load sent
nothing new. No transfer sent to a spared node waited over 0.59 s in any fault.

Dialling afresh has a trap: a leader resigns if three have not answered in 300 ms, so slow handshakes could end every term. The connections of a term that never
got going are therefore kept. One stalled connection for entries, beside a sound one for heartbeats, is still not noticed within a term.

## Why a new leader was slow

At full size a new leader was slow for two seconds, and we had guessed at cold code. We traced five log-only members and three graph nodes on four cores, with TLS, at
500 transfers a second. A member that led for the first time loaded 15 to 22 classes in three seconds, threw away compiled code 17 to 64 times, and spent 0.1 to 0.3 of a core compiling.
These are the first change of leader in each of three runs, made in turns:

| Drill | Leader's processor time in its second second, against its warm predecessor's | Median trip through the log, before and in that second, ms | First member's warm-up, s |
| --- | --- | --- | --- |
| 120 entries, kept | +51, +30, +35% | 35 and 29; 50 and 47; 42 and 49 | 9.5, 9.2, 13.4 |
| 3,000 more (`cba72e2`) | +22, +11, +43% | 30 and 28; 56 and 53; 43 and 45 | 15.2, 16.2, 13.3 |

So cold code costs something, but it slowed no trip, and it fades over many seconds, not two. The cores were nearly full, and three readers are not 32.

The simulator, with 37 nodes, showed something else. During an election every node asks every member for news, and moved to the first that had some. That is the
new leader, which then fed most of the cluster until they went home a second later. Those whose home was the dead leader never left. These are the leader's messages in and out, on
ten seeds, at 2,000 transfers a second with round trips of 5 ms, after a freeze of the old leader:

| | Before the fault | First second | Second | Third | Most nodes fed, of 32 |
| --- | --- | --- | --- | --- | --- |
| Before | 4,300 to 4,500 | 9,100 to 18,600 | 4,800 to 8,400 | 4,700 to 8,100 | 13 to 32 |
| `b140b06` | 4,300 to 4,400 | 4,900 to 5,200 | 4,200 to 4,400 | 4,200 to 4,300 | 8, which it had fed as a follower |

At about 100 µs a packet, the surplus was up to 1.4 cores on those machines. After a silence of the whole log a node now gives its source 30 ms more. It goes home 100 ms after
it hears of a new leader, and the nodes of a member that is down are shared among the rest. **This has not been run at full size**, so that it was the cause there is an inference.

## A leader whose host starves it

It keeps the lead. Leading itself makes a member the most strained, so the members' own reports would pass the lead round and round, and each hand-over refuses transfers
for [0.1 to 0.4 s](passing-the-lead.md). Nothing was built then. Now [the nodes judge the leader](where-the-lead-goes.md).

## The log's feed

A node whose source died asked the members in turn, the dead one included, and then waited 200 ns for each byte that it had missed. It now passes over
its source and the leader at first, and the first 128 KiB cost no wait. A source that lagged but kept sending was never left, so the
node now also compares it with another member every 100 ms.

## Other things found in Ratis 3.3.0

- The leader's thread for a follower spins while it has no stream: one test counted 28,000 rounds in 80 ms. It now waits 1 ms after a round with nothing to send.
- A leader that steps down while it applies an entry can log `available = -8 < 0`. That count belongs to the replies to Ratis's clients, which we
  ignore, and the entry is applied.

## A leader that never became ready

In one run of the fault suite on two starved cores, at `75f4fdd`, all nodes were killed and started with an old and an empty disk. After two dozen elections, a member
won term 41, and the cluster then stood still for good. All five logs had reached that term's first entry, the leader's streams were alive, and nothing was being proposed.
By our reading the entry never counted as committed, perhaps because its acknowledgements were lost with a connection. That was not confirmed, nor whether older code could do it.

Nothing replaced that leader, because it told its followers that it led well. One that is not ready after 5 s now says that it does not, so they elect another.
We could not stage the standstill then. The guess proved right, and [cumulative acknowledgements](log-transport.md) have cured it and replaced that rule.
