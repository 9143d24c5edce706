/** How much of a node's heap each large holder may take, so that they fit it together. */
@NullMarked
package ringwatch.base.memory;

import org.jspecify.annotations.NullMarked;
