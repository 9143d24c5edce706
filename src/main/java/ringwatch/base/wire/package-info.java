/** Records as bytes, for the log, the stores and the network. A record's declaration is its format. */
@NullMarked
package ringwatch.base.wire;

import org.jspecify.annotations.NullMarked;
