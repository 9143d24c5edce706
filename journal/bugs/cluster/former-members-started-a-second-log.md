# Former members started a second log

**Found by** two independent testers (models), of members and of resizing.

**How it showed.** Three seats had moved on. One former member came back with an empty disk, and became ready. After a power cut, the three former members
and two true ones with old disks passed the guard as the first five seats, elected a leader, gave 404 for acknowledged transfers and gave their positions to new ones.
`nodes lost` for the two true members did the same as their old disks.

**Cause.** The guard relies on three of any five former members having seen their seats begin to move. But nobody refills a former member's log, so
one bad disk made it forget for good, though it counted as healed. Bad disks added up over the cluster's life. The guard also asked only the seats that it knew of,
and a ledger took any entry with a higher index.

**Options.**

| Option | Outcome |
| --- | --- |
| Give the guard the checkpoint's seats | Those are the seats that are wanted, which the log may never have had |
| Replace a former member's log by a record | One more deletion, and a move may yet be undone |
| Report the checkpoint's index | An uncommitted tail can be longer by index. And each start would have to take a checkpoint before it is ready |
| **Each node stores the term and index of a committed entry before it is ready** | Chosen. One small file, with the checkpoint's entry as a second source |

**Fix.**

- Every node keeps such a *landmark*, renewed when it has caught up and at each placement. No seats pass whose longest log ends below a landmark.
  So of the three who saw a move, the one whose disk is not bad now shows either the move or a landmark beyond it.
- Until a member counts it asks all nodes, and nodes without a seat answer on the log's port. The floor still comes from the seats alone: an uncommitted
  entry that only a spare holds would be a floor that no member can reach.
- A pass that rests on `nodes lost` needs every other node to answer or be declared lost too. The manual asked for that, and nothing enforced it.
- Each span of the feed names the term at the index that it follows. A node whose ledger has another term there stops, and changes nothing.

**Tests.** `FormerMembersTest`, on eight real logs. With the two new rules switched off, three of its four stories elect a leader on the stale log, and
the fourth goes on without a silent node. `FollowerTest` has two stories for the feed, which fail without the check.

**Cost.** Two syncs at each start and each placement. A member takes part only once its node has read its checkpoint. Nodes without a seat listen on the log's port.
After `nodes lost`, a node without a seat that is down must be started or declared lost too. The messages of the guard and the feed changed, so an upgrade stops all nodes.
Each read of the log looks up one term.

**Limit.** The feed's check is only a backstop for more than two bad disks, since two histories can reach the same term.
