/** Carries a node's proposals to the leader, and offers them again when they may be lost. */
@NullMarked
package ringwatch.cluster.uplink;

import org.jspecify.annotations.NullMarked;
