/** Records each row, alert and action once, under a key that follows from the log, and finds it again. */
@NullMarked
package ringwatch.pipeline.sink;

import org.jspecify.annotations.NullMarked;
