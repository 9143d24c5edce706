/** Records each result once, under a key that follows from the log, and reads results back from any node. */
@NullMarked
package ringwatch.sink;

import org.jspecify.annotations.NullMarked;
