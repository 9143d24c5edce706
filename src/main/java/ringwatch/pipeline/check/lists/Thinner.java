package ringwatch.pipeline.check.lists;

/** Leaves the payments that lead nowhere out of some hubs' lists, at their shards. A cached list has them all. For any thread. */
public interface Thinner {
    /** A slice with this many more edges behind it counts towards thinning its list. */
    int CROWD_EDGES = 8192;

    enum Status {
        /** It is tried once its shard has given enough slices of crowds. */
        UNTRIED,
        THINNED,
        /** Too many of its payments lead on. */
        GIVEN_UP
    }

    Status statusOf(long hub);
}
