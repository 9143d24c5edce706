package ringwatch.store;

import java.util.OptionalLong;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** What other nodes need of this one's shards in order to cache their largest lists. For any thread. */
public interface LargeLists {
    /** Gets both lists of one account, four longs for each edge as in a slice, by rising amount but for a few percent. It must not keep them. */
    interface Accounts {
        void visit(LongArrayList in, LongArrayList out);
    }

    /**
     * Visits a shard's accounts by rising key, compared without sign, until it has met so many edges. It passes over those that have more than {@code
     * mostOfOne}. Returns the key from which to go on, if any account is left.
     */
    OptionalLong visitAccounts(int shard, long fromKey, long position, int mostEdges, int mostOfOne, Accounts visitor);

    /** A few of the shard's accounts that have the most edges, leaving aside edges that no checkpoint has sealed yet. */
    long[] largestAccounts(int shard);

    /** As {@link Edges#degree}. */
    long degree(long account, Direction direction);

    /** One list's edges at or below an announced position. {@code from} is empty for the first page. */
    EdgeStore.Page pageOfList(long account, Direction direction, long position, byte[] from, int maxEdges);
}
