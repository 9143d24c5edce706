# The tests on two cores

`./run-tests` must pass on two cores. `ExportIT` and `RetentionIT` had failed on one such machine, and no whole run had been seen.

## Finding the cause

On two cores of an otherwise quiet AMD EPYC every test passed unchanged, with Maven's part taking 37 minutes. We had expected
failures, so we halved the machine. On one core `RetentionIT` passed, and its failure remains unexplained. `ExportIT` was
still in its fault test when that had used most of its ten minutes: an exporter needed 5 s of processor time to start, and
took 100 s to get it.

Linux shares busy cores out by session, and `up` gives each node its own. The test, the Kafka broker and four exporters had
one session, and so a sixth of the machine between them. The background traffic never let the nodes rest.

| Option | Verdict |
| --- | --- |
| A longer time limit | It hides the starvation |
| Slower timers in idle nodes. Five of them use 0.7 to 1.1 cores, mostly in the log and between peers | Not tried: the timers are what replaces a leader quickly |
| **A session for each command and the broker, the launcher's quick compiler, and a longer pause in the traffic on two cores or fewer** | Chosen. The whole class took 421 s on that core |

## What one core also showed

- `StoppingIT` picked the leader, sent 200 transfers and then stopped that node. The lead had moved meanwhile. It now picks last.
- Commands printed Vert.x's stack traces about a blocked thread while they only loaded classes. The client now waits 30 s for that.
- In `ApiIT`, 6 MB of reference rows in one request were refused in part, and so was the next call. That is allowed under overload,
  and does not happen on two cores, so the test still demands that all are saved.

## Two starts that failed

With the rest of the machine busy, the same two cores ran at half their speed or less. A whole run at `7d8fec1` then lost two starts in a row.

- **A node stopped itself during an election.** Saving a vote failed when Ratis renamed the temporary file of its term and vote. By Ratis 3.3.0's
  source, `LeaderElection.askForVotes` locks a wrapper of the server and not the server, so a member that stands can write that file while it
  also answers a vote or a new leader. A second run failed alike, with a `NoSuchFileException` for `raft-meta.tmp`.
  `VoteFile` now lets one thread write at a time, and the test that had failed twice passed twice on those cores. Taking the wrapper's lock in `Inbox` would deadlock, as a vote waits for the member's own election to end.
- **Five new nodes were not ready in 180 s.** Two had not opened their ports after 30 s, so they may only have been starved. Their logs were not kept, and this stays unexplained.

Both fall in the warm-up, which takes all the cores while the log elects again and again. Four such starts reached terms 6 to 36.
