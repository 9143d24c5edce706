/**
 * What a node stores for its shards: edges in sorted runs, and facts in a key-value store.
 *
 * <p>Both only grow, and each item is a function of the log. So writing again changes nothing, and a copy is rebuilt by
 * taking the union of another copy and the log's tail.
 */
@NullMarked
package ringwatch.store;

import org.jspecify.annotations.NullMarked;
