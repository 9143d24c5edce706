/**
 * Questions to the shards. They travel in batches to any copy, are hedged if it is slow, and are answered only by a
 * copy that has seen the asker's notice.
 */
@NullMarked
package ringwatch.cluster.reads;

import org.jspecify.annotations.NullMarked;
