/** Time and threads as the core sees them, so that a whole cluster can also run in one thread from a seed. */
@NullMarked
package ringwatch.base.loop;

import org.jspecify.annotations.NullMarked;
