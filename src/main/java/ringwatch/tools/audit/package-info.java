/**
 * Checks a cluster's stored records against the promises. It only reads, and only through the public API.
 */
@NullMarked
package ringwatch.tools.audit;

import org.jspecify.annotations.NullMarked;
