/** Mutual TLS between nodes, for their messages and for the log. */
@NullMarked
package ringwatch.tls;

import org.jspecify.annotations.NullMarked;
