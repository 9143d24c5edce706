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
