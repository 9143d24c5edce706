/**
 * A first look: a cluster on this machine, generated data, and what it catches.
 */
@NullMarked
package ringwatch.tools.demo;

import org.jspecify.annotations.NullMarked;
