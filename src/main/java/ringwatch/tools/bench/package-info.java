/**
 * Measures a cluster under open-loop load, and checks its answers. A run passes only if it is both fast and right.
 */
@NullMarked
package ringwatch.tools.bench;

import org.jspecify.annotations.NullMarked;
