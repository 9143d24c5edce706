/** The replicated log: four to six members. An entry is committed once a majority has forced it to disk, so three at least. */
@NullMarked
package ringwatch.cluster.log;

import org.jspecify.annotations.NullMarked;
