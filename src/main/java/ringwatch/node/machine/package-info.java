/**
 * The real world under a node: threads, sockets, folders and the process. The simulator replaces all of this.
 *
 * <p>A starting node checks that its files are all from the same checkpoint, before it changes any of them.
 *
 * <p>A run is tied by its fingerprint in the checkpoint, a segment by its shard's note, and the facts by the checkpoint's
 * fingerprint in their label. A mismatch is damage. The mule filter and the known legs are only built anew.
 *
 * <p>A file that cannot be opened, as with the wrong owner, is no damage. The node stops and names it. It also stops, and drops
 * nothing, if the checkpoint holds shards that were another node's.
 *
 * <p>A running node checks every 50 ms that {@code log/}, {@code log/CLUSTER/current/}, {@code edges/} and {@code facts/} are still
 * its own, by the inode and the time of an empty file {@code pulse} in each. If one was moved, deleted or overwritten by a copy, the
 * node ends at once, and catches up at its next start. So put a copy back only under a stopped node. A member also reads its newest
 * entries back by name twice a second. It ends within about 2 s if their segment was replaced, or an older one deleted. Each
 * checkpoint reads back RocksDB's {@code CURRENT} and the end of its {@code MANIFEST}, and checks that every run and table file is
 * there with its size. Anything else is damage. Changed bytes within such a file are found by a read, the scrub or a start. Reading
 * the folders, linking their files and changing their rights are harmless, but setting the time of {@code pulse} or {@code log/lock}
 * ends the node.
 */
@NullMarked
package ringwatch.node.machine;

import org.jspecify.annotations.NullMarked;
