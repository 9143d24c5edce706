/**
 * A second opinion on every decision and alert: the checks written plainly, on real names, with everything on the heap.
 * It shares no search code with the checks that it judges.
 */
@NullMarked
package ringwatch.tools.oracle;

import org.jspecify.annotations.NullMarked;
