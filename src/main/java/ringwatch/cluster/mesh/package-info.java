/** Typed messages between nodes, and what each node knows of the others: who answers, and who leads. */
@NullMarked
package ringwatch.cluster.mesh;

import org.jspecify.annotations.NullMarked;
