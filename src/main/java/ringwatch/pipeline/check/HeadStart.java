package ringwatch.pipeline.check;

import ringwatch.cluster.reads.Reads;

/**
 * A check that began before its transfer was announced. It reads the shards at an earlier position that is announced, its
 * <em>base</em>, and takes the legs since then from memory. It may be dropped at any point before {@link #judge}. All calls
 * come on the loop where it began.
 */
public interface HeadStart extends Judge {
    /**
     * The transfer has this position. Nothing between the base and it bears on a search, but the recent legs.
     *
     * @param reads as of the base, for use from now on
     */
    void onSaved(long position, RecentLegs recent, Reads reads);
}
