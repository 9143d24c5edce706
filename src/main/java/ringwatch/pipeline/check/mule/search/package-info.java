/** Walks from a payee towards a mule. The filter proposes each path, and it counts only once it is confirmed by name. */
@NullMarked
package ringwatch.pipeline.check.mule.search;

import org.jspecify.annotations.NullMarked;
