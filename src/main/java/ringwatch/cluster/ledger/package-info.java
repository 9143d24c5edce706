/**
 * What the log's entries say, and the small state that follows from them. Every node keeps the same ledger, so the log
 * alone settles each position, each row and each alert, whoever has died.
 */
@NullMarked
package ringwatch.cluster.ledger;

import org.jspecify.annotations.NullMarked;
