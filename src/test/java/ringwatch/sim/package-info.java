/**
 * Runs a whole cluster of production nodes in one thread from a seed, on a fake log, network, clock and disks, and holds
 * all that its clients see against the promises.
 */
@NullMarked
package ringwatch.sim;

import org.jspecify.annotations.NullMarked;
