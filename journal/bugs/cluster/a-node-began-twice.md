# A node could begin twice at one start, and then halt or lose edges

**Found by** `RollingUpgradeIT`, on a very busy machine. A restarted node halted in `GraphWriter.begin` with "edges come in order, unannounced (at 390)".
The first guess was that its checkpoint's edges and ledger disagreed. But that checkpoint held no event at all, so the writer had been begun with a later ledger.

**Cause.** `Relay.start` opens the mesh and the log on its caller's thread, and then queues the task that begins the node. If that thread stalled in between, an entry came first and began the node.
The task then found a ledger that was not empty, and began it again. All three earlier releases have these lines. The simulator ran the whole of `start` in one step, so no seed could find it.

| At the second beginning | What followed | Known from |
| --- | --- | --- |
| Several unannounced transfers on the node's shards | The halt. Nothing stored was wrong, so the next start worked unless it met the race again | The run above, and a test |
| A shard was being fetched | What the log had brought to it since the start was dropped, and the shard later counted as whole. A ring was approved, and no invariant broke | A test |
| Just one such transfer | Its edges were entered twice | Reading |
| None of these | No harm | Reading |

**Fix.** The task and the first entry go through one method, which begins the node only if it has not begun. A second beginning breaks an invariant.
The upgrade [mends the copies](../../mending-lost-edges.md) that an earlier release hurt.

| Option | Why not |
| --- | --- |
| Open the mesh and the log inside the task | `NodeProcess` counts on both having let go of an earlier start when `start` returns |
| Queue the task before opening them | The node would send and tick while it cannot hear. The task's other steps only set timers or queue work that runs beside entries anyway |

These were weighed by reading. Only the chosen one was built.

**Test.** The simulator can now stall the thread that starts a node. Before the fix, `StartingTest.entriesMayOvertakeTheThreadThatStartsANode` broke the same invariant,
and `aShardThatIsBeingFetchedKeepsWhatSuchEntriesBring` approved the closing leg of a ring.

**Cost.** None.
