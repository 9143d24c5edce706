/** Moves the lead to the member that serves the nodes best. Replacing a dead leader is the log's own job. */
@NullMarked
package ringwatch.cluster.leader;

import org.jspecify.annotations.NullMarked;
