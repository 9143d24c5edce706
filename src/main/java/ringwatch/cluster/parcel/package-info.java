/**
 * Carries a large import's history beside the log. A node packs chunks into a <i>parcel</i>, three <i>keepers</i> force it to
 * disk, and only then is the log offered a handle for each chunk. Every writer that meets a handle fetches its <i>portion</i>: the
 * rows that touch its shards. So a row has its position from the log, is on three disks from then on, and reaches only those who store it.
 *
 * <p>History goes in parcels once chunks have brought 4 MiB in 2 s, with no live transfer in that time. It goes through the log
 * instead:
 *
 * <ul>
 *   <li>beside live transfers, and in a small import;
 *   <li>for 5 s after a backup begins, since the backup's snapshot of the ledger must hold every unannounced row;
 *   <li>if three keepers did not have it within 2 s, or the ledger refused its handle;
 *   <li>if it was sent to a node that holds no graph.
 * </ul>
 *
 * <p>Reference data always goes through the log. Every node's ledger must see what it overwrites, and every mule filter what it
 * links.
 *
 * <p>Parcels bring a node only the legs of its own shards. Code that follows notices must ask {@code SavedEvents.lacksLegs}. A node
 * halts if its code reads a row that it does not have.
 *
 * <h2>Faults</h2>
 *
 * <ul>
 *   <li>A keeper is slow or away: writers ask the next after 300 ms. New parcels get another keeper.
 *   <li>A keeper's file is lost or damaged: it fetches the parcel from another node. After a start it is not ready until it has, or
 *       until every node has said that it lacks the parcel.
 *   <li>A keeper is lost: once it is declared lost, removed, or away for {@code --rebuild-after}, a <i>successor</i> fetches each of
 *       its parcels. The three span two sites if they can. A lost node leaves only after that.
 *   <li>A keeper sets its stores aside: its parcels stay, as its part of the log does.
 *   <li>A node is away: the log is not trimmed, so the keepers keep all that the node lacks. Like the log's bytes, those count
 *       towards the limit at which its copies are rebuilt elsewhere.
 *   <li>A running keeper is removed: it leaves once its parcels are released, which also waits for any archive.
 *   <li>A writer needs a parcel that is released, as after a start from an old or empty disk: it fetches its shards from their other
 *       copies. It gives up its own copies only if other nodes have written past that parcel.
 *   <li>All three keepers are away: writers wait, and after 30 s log for whom. Notices wait too, as when all copies of a shard are
 *       away.
 *   <li>The loader or a packer dies: a parcel that no handle cites is deleted at a later trim. The next run sends its chunks again.
 * </ul>
 */
@NullMarked
package ringwatch.cluster.parcel;

import org.jspecify.annotations.NullMarked;
