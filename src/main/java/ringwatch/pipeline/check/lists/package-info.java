/**
 * Caches the largest lists of other nodes' shards, so that searches read them without a question. A cached list gives the edges that its
 * shard would, and where that is in doubt the shard is asked. Nothing here is stored.
 */
@NullMarked
package ringwatch.pipeline.check.lists;

import org.jspecify.annotations.NullMarked;
