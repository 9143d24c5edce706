/**
 * The workload {@code meridian}: a payment network with planted fraud, made from a seed and a scale. Every row is a pure
 * function of its index, so any range can be made alone, on any machine, and comes out the same.
 */
@NullMarked
package ringwatch.tools.generate;

import org.jspecify.annotations.NullMarked;
