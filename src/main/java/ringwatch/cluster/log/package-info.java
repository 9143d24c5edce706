/** The replicated log: five members, and an entry is committed once it is forced to disk on three. */
@NullMarked
package ringwatch.cluster.log;

import org.jspecify.annotations.NullMarked;
