package ringwatch.store;

/** What other nodes need of this one's shards in order to cache their largest lists. For any thread. */
public interface LargeLists {
    /** A few of the shard's accounts that have the most edges, leaving aside edges that no checkpoint has sealed yet. */
    long[] largestAccounts(int shard);

    /** As {@link Edges#degree}. */
    long degree(long account, Direction direction);

    /** One list's edges at or below an announced position. {@code from} is empty for the first page. */
    EdgeStore.Page pageOfList(long account, Direction direction, long position, byte[] from, int maxEdges);
}
