# What an exception should stop

**Problem.** Any exception stopped the node. That is right for damage, since another copy is sound. But a check is a function of the log, so
one that throws does so on every node that takes it over, and again after each restart. One transfer could have stopped the cluster for good.
We found this by reading; it never happened.

**Choice.** Ask whether the next node would fare better.

| Where it is thrown | What ends |
| --- | --- |
| A step of a check, a read or a backtest | That job. It is called off whole, since its other callbacks could otherwise go on to "not found" |
| Answering a question | That answer. The asker is told what it is told by a node without the shard, so no message changed |
| A rebuild, or the building of the mule filter | The node: these make its own state |
| Under the lock of the mule filters | The node. A half-made change there could clear a later transfer wrongly |
| Anywhere, as `Damaged` or a broken invariant | The node |

Four invariants spoke of one piece of work and not of the node, such as "the shards hold every item of a feed". They are plain exceptions now.

Recording a failed check as finished was the other option, and was not built. It would keep ingest going however many fail, but would drop
their alerts for good. A failed check stays owed, so 256 of them stop ingest as any backlog does.

Surviving hides bugs from tests, so the simulator fails any run in which a node counts one.
