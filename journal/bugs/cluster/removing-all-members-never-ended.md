# Removing all five members of the log never ended

**Found by** an independent tester (a model) of resizing, with no fault at all.

**How it showed.** After five nodes were added to five, `nodes remove 0 1 2 3 4` moved the shards and then waited for ever. `nodes list` showed the seats
on the new nodes, while the log lived on the old ones alone. An operator who believed it and wiped those would have lost the log.

**Cause.** A leader moved seats only if it was named itself, and else passed the lead to a named member. There was none. And `/v1/nodes` showed the seats that the
placement wants, not those that the log has.

**Fix.**

- A leader with no successor first moves another member's seat, which gives it one.
- Each member tells the seats that it has committed, in its status. `/v1/nodes` shows the leader's, and a node has left only once those are the named five.

Two more ways in which a change could fail to end turned up in the same code:

- The leader always invited the first newcomer, so one that was down held up all others. They now take turns.
- A removal waited until all five named members were ready, even if the node that left had no seat. With one member dead for good and no spare, that was never.

Naming one new seat at a time was the other cure on offer. It would not have freed a cluster that is already stuck, nor made the list true.

**Tests.** `ManySeatsTest`, on ten real logs. In the simulator's `ResizingTest`: `noNodeSaysThatASeatHasMovedBeforeTheLogHasMovedIt` and `aRemovalEndsWhileAnotherMemberIsDead`.
Each fails with its fix switched off. The simulator had a story that removes all five, which passed because its stand-in for the log moves all seats at once.

**Cost.** A node's status has five more numbers, so an upgrade stops all nodes. While a seat moves, `/v1/nodes` shows both nodes as seated.
