/** Reads what only earlier formats put into the log and the ledger's state. It is frozen: nothing writes these any more. */
@NullMarked
package ringwatch.cluster.legacy;

import org.jspecify.annotations.NullMarked;
