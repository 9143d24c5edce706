/** Brings every node each committed entry of the log, once and in order. */
@NullMarked
package ringwatch.cluster.feed;

import org.jspecify.annotations.NullMarked;
