/**
 * What makes the nodes one system. The {@code log} orders entries, and the {@code ledger} says what they mean. A node
 * proposes through its {@code uplink}, gets entries from the {@code feed}, and asks the shards through {@code reads},
 * all over the {@code mesh}. {@code leader} decides who leads, and {@code placement} who holds what.
 */
@NullMarked
package ringwatch.cluster;

import org.jspecify.annotations.NullMarked;
