/** How nodes find and ask each other: messages, liveness, the log's feed, and reads that reach any copy of a shard. */
@NullMarked
package ringwatch.cluster;

import org.jspecify.annotations.NullMarked;
