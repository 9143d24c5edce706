/**
 * Keeps the tables whose keys rise, which are most of the facts, in plain files: appended for each shard, in compressed and
 * checksummed blocks, and indexed in memory. Reading a fact is one read of one block.
 *
 * <p>Only a shard's note in the keyed store says which bytes count. It is written once they are on disk, so whatever a crash
 * leaves beyond them is ignored, and whatever is amiss within them is damage.
 */
@NullMarked
package ringwatch.store.sequences;

import org.jspecify.annotations.NullMarked;
