/** Applies saved events to this node's shards. Each write is keyed by position, so repeating it changes nothing. */
@NullMarked
package ringwatch.write;

import org.jspecify.annotations.NullMarked;
