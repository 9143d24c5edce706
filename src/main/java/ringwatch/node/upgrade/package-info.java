/**
 * Brings the names that earlier releases stored to today's spelling, once. A name decides its shard, so a node needs what the
 * other shards hold: first all nodes list the events with old names and exchange the lists ({@link
 * ringwatch.node.upgrade.NameSearch}), and then each rewrites its own stores ({@link ringwatch.node.upgrade.Respelling}). Until it
 * has, a node's copies answer nothing, so no check meets two spellings. Rows and alerts are not touched.
 *
 * <p>The same pass finds and mends the edges that those releases lost ({@link ringwatch.node.upgrade.LostEdges}).
 */
@NullMarked
package ringwatch.node.upgrade;

import org.jspecify.annotations.NullMarked;
