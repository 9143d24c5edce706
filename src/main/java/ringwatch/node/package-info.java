/** Wires the parts into one node, on a real machine or a simulated one. */
@NullMarked
package ringwatch.node;

import org.jspecify.annotations.NullMarked;
