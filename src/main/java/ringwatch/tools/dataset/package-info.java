/** Reads files as people save them, and loads or submits their rows. Nothing is silently misread. */
@NullMarked
package ringwatch.tools.dataset;

import org.jspecify.annotations.NullMarked;
