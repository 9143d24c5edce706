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

## The log's feed

A node whose source died asked the members in turn, the dead one included, and then waited 200 ns for each byte that it had missed. It now passes over
its source and the leader at first, and the first 128 KiB cost no wait. A source that lagged but kept sending was never left, so the
node now also compares it with another member every 100 ms.

## Other things found in Ratis 3.3.0

- The leader's thread for a follower spins while it has no stream: one test counted 28,000 rounds in 80 ms. It now waits 1 ms after a round with nothing to send.
- A leader that steps down while it applies an entry can log `available = -8 < 0`. That count belongs to the replies to Ratis's clients, which we
  ignore, and the entry is applied.
