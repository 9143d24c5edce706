/** Applies the log to this node's copies, reports what they hold, checkpoints them, and rebuilds those that it lacks. */
@NullMarked
package ringwatch.pipeline.write;

import org.jspecify.annotations.NullMarked;
