/** How much of a node's memory, and of its heap, each large holder may take, so that they fit together. */
@NullMarked
package ringwatch.base.memory;

import org.jspecify.annotations.NullMarked;
