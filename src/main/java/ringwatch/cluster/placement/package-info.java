/**
 * Keeps three copies of each shard and the log's seats as nodes come and go, and trims the log behind them.
 *
 * <h2>Seats</h2>
 *
 * <p>With two sites or more, the sixth seat must not be a site's third. So sites of 2, 2 and 2 nodes have six seats, and two sites
 * have five. One of five members that is only away keeps its seat until a spare takes it, since its disk would be needed if two
 * others were lost. A lost node that returns is not ready until it has its seat again.
 *
 * <p>Log-only nodes come first. If there are only five, a graph node takes the sixth seat. It feeds no other node while a log-only
 * member of its site can, and leads only while none of them can. With {@code init --log-only 6}, two in each of three sites, no
 * graph node has a seat. A seventh log-only node is a spare.
 *
 * <h2>A node that takes no checkpoint</h2>
 *
 * <p>A node whose disk hangs may go on answering, but it takes no checkpoint, and so keeps the log from being trimmed. It <i>stands
 * still</i> once it has taken none for two minutes, while most other graph nodes took four. Three are enough if the log is
 * <i>pressing</i>, which means that it has grown meanwhile by a quarter of the room on the fullest other disk. Checkpoints under 25
 * s apart count as one.
 *
 * <p>Such a node is not ready, says why in {@code status}, passes on the lead, and is given no shard or seat. It is replaced when its last
 * checkpoint is older than {@code --rebuild-after} or 2 GiB of log behind, or the log is pressing. With its next checkpoint it is a node
 * like any other.
 *
 * <p>If most graph nodes stop at once, none is singled out, and the log grows until they go on.
 *
 * <p>Two other kinds of node are replaced in the same way:
 *
 * <ul>
 *   <li>A member whose own copy of the log gains nothing for a minute while the log goes on, as when the volume of its {@code log/}
 *       hangs or the log's port is cut off. It is then not ready, and is replaced after {@code --rebuild-after}, or at once if the
 *       log is pressing.
 *   <li>A node that has been silent for a minute while the log is pressing.
 * </ul>
 *
 * <p>If the node that is named for a seat has not taken it within a minute, plus 4 ms for each entry of the log that it must fetch,
 * another is named. Both the node that failed to take the seat and the one that lost it are then passed over for five minutes,
 * unless no other is spare.
 *
 * <h2>Room for copies</h2>
 *
 * <p>A node takes further shards only while it has a margin above full, on each volume and in its memory for edges. The margin is a
 * tenth of the most room that it has had since its start, so a node that began with 100 GB free stops at 10 GB. On disk it is at
 * least 256 MiB, unless a trim of the log would give that back or double the room. It is given as many copies at once as fit, judged
 * by the size of those that it holds, and each is weighed before its edges count against the memory. A copy that would use up the
 * margin is cancelled and goes to another node. The first node then takes no copy for five minutes. Such a shard waits behind the
 * others, and is offered to each node in turn.
 *
 * <p>A node that needs its shards in order to get ready ignores the margin. It fetches until 128 MiB are left, or to the end if it
 * started empty or set its files aside. It may do without one of its shards only once three other disks hold that. If it is still
 * not ready after {@code --rebuild-after}, the shards that it has no room for go to other nodes.
 *
 * <p>A lost copy that no graph node can take is <i>lent</i> to the log-only nodes, whose margin is half their room. A lent copy
 * counts as one of the three disks, so the log is trimmed. It serves only rebuilds and backups, and goes back as soon as a graph
 * node can take it. The lost node keeps its claim to the shard meanwhile: if it returns, it is ready only once it has the shard
 * again. If no node has room for a third copy, the log keeps growing: enlarge a machine, or add one.
 */
@NullMarked
package ringwatch.cluster.placement;

import org.jspecify.annotations.NullMarked;
