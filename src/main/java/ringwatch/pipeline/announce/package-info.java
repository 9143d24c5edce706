/** Turns the writers' reports into committed notices, which say how far the checks may read. */
@NullMarked
package ringwatch.pipeline.announce;

import org.jspecify.annotations.NullMarked;
