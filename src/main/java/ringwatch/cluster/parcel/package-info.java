/**
 * Carries a large import's history beside the log. A node packs chunks into a <i>parcel</i>, three <i>keepers</i> force it to
 * disk, and only then is the log offered a handle for each chunk. Every writer that meets a handle fetches its <i>portion</i>: the
 * rows that touch its shards. So a row has its position from the log, is on three disks from then on, and reaches only those who store it.
 */
@NullMarked
package ringwatch.cluster.parcel;

import org.jspecify.annotations.NullMarked;
