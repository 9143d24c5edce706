/** The commands, and what they run. But for {@code node}, each uses a cluster from outside, as any client does. */
@NullMarked
package ringwatch.tools;

import org.jspecify.annotations.NullMarked;
