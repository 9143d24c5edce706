/**
 * Forgetting, on one node's stores. The ledger decides what is forgotten, and at which position. Readers cease to see it
 * at once. It is erased later, when no owed check and no replay can need it, so copies may differ in what they still hold
 * of it, and no answer depends on that.
 *
 * <p>Readers stop seeing what is forgotten at its cutoff. Each node erases it after its next checkpoint, except what a check that is
 * still owed may read:
 *
 * <ul>
 *   <li>Edges: merges leave them out, and any run that still has one is rewritten, the oldest first.
 *   <li>Transfers, rows and alerts: the start of each table is erased, and a file is deleted or copied once an eighth of it is dead.
 *       Erasing stops at the first row or alert whose transfer is still kept, since look-ups and releases need it.
 *   <li>Indexes of alerts: deleted key by key. Their room returns with RocksDB's own compactions.
 *   <li>Ids: they are kept as short digests, in generations that each last one {@code records}. A whole generation goes at once, so
 *       up to twice {@code records} of them is on disk.
 * </ul>
 *
 * <p>Each step rewrites most of the edges that are kept, so an edge is rewritten 16 to 32 times in its life.
 */
@NullMarked
package ringwatch.pipeline.retention;

import org.jspecify.annotations.NullMarked;
