/** Mutual TLS between nodes, for their messages and for the log. */
@NullMarked
package ringwatch.base.tls;

import org.jspecify.annotations.NullMarked;
