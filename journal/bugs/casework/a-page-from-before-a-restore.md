# A page from before a restore undid a colleague's confirmation

**Found by** an independent tester (a model) of clients and connectors, in Chromium. A page was read at position 305. The cluster was restored on the same addresses, so its log ended at 4.
A colleague confirmed fraud at 5. *Reopen* on the old page undid that, and the transfer was then released.

**Cause.** A restore gives positions to new events, and tokens survive it. `seen`, `read_at` and `despite` were only compared with the positions of later actions. The header `Ringwatch-Position` alone was held against the end of the log.

**Fix.** One guard before all five routes for actions. It refuses a position beyond the end of the log. That stops working once the new log has grown past the old one,
so `/v1/me` also names the cluster, the console sends that name with every action, and another name is refused.

| Option | Why not |
| --- | --- |
| Begin a restored cluster's positions far above the old ones | It would protect every program with no new field. But writers, notices and backups rely on positions having no gaps |
| Reload the console when its heartbeat sees another cluster | An action can be sent before the next beat |

**Tests.** `StaleViewsIT.aViewFromBeforeARestoreVouchesForNothing` and `ConsoleStalePagesIT.aPageFromBeforeARestoreDoesNothing`.

**Cost.** After a restore, each open tab must be reloaded once. A program that keeps a view across a restore, and does not send `cluster`, is protected only until the log has passed that view.
