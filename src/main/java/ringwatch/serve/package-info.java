/**
 * What a node offers to banks, analysts and operators. {@link ringwatch.serve.Service} is all of it, and {@code api}
 * puts it on HTTP.
 */
@NullMarked
package ringwatch.serve;

import org.jspecify.annotations.NullMarked;
