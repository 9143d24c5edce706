/**
 * Brings the names that earlier releases stored to today's spelling, once. A name decides its shard, so a node needs what the
 * other shards hold: first all nodes list the events with old names and exchange the lists ({@link
 * ringwatch.node.upgrade.NameSearch}), and then each rewrites its own stores ({@link ringwatch.node.upgrade.Respelling}). Until it
 * has, a node's copies answer nothing, so no check meets two spellings. Rows and alerts are not touched.
 *
 * <p>The same pass finds and mends the edges that those releases lost ({@link ringwatch.node.upgrade.LostEdges}).
 *
 * <h2>What becomes of old names</h2>
 *
 * <ul>
 *   <li>An account or phone in another spelling: it has today's spelling, with its transfers, row, flags and notes. A resend in
 *       either spelling gets the first decision.
 *   <li>Several spellings of one name: they are one account or phone. It has every flag that any of them had, and the latest row.
 *   <li>A customer or identifier that names nothing: it links nobody, and is no longer shown.
 *   <li>An account that names nothing, or a country such as {@code UK}: it stays, and can be read and removed. Its stored transfers
 *       are still legs. New input that has it gets 400. A resend gets its decision, but not if a pacs.008 says {@code NOTPROVIDED}
 *       for its id, account or BIC.
 *   <li>An account with a slash that is now refused: it stays an account of its own, and can be read and removed. Flag the name
 *       without the slash in its place.
 *   <li>A transfer id such as {@code X:T1}, where no bank's token is named {@code X}: it stays, and the console's search finds it as
 *       {@code T1} too. Search lists at most 16 such transfers from each shard. With more, it answers {@code "complete": false} and
 *       asks for the prefix.
 *   <li>Decisions, alerts and cases: they do not change. A new alert on a respelt account opens a case under the new name.
 * </ul>
 */
@NullMarked
package ringwatch.node.upgrade;

import org.jspecify.annotations.NullMarked;
