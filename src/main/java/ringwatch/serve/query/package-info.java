/** Reads rows, alerts, cases and accounts from any node. An answer is current, or is refused. */
@NullMarked
package ringwatch.serve.query;

import org.jspecify.annotations.NullMarked;
