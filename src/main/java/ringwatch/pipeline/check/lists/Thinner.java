package ringwatch.pipeline.check.lists;

/** Leaves the payments that lead nowhere out of some hubs' lists, at their shards. A cached list has them all. For any thread. */
public interface Thinner {
    /** A slice with this many more edges behind it counts towards thinning its list. */
    int CROWD_EDGES = 8192;

    boolean thins(long hub);

    /** Searches were given so many more edges of a hub's crowds, and had no use for dead ends. */
    void onListed(long hub, long edges);
}
