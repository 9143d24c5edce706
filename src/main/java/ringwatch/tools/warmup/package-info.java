/** Warms a starting node's JVM on made-up traffic, so that its first real transfers do not time out on cold code. */
@NullMarked
package ringwatch.tools.warmup;

import org.jspecify.annotations.NullMarked;
