package ringwatch.pipeline.check.mule.filter;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The last keys that came to a set which cannot list its keys. Safe from any thread. */
public final class RecentKeys {
    static final RecentKeys NONE = new RecentKeys(0);

    private final int most;
    private final LongArrayList ring = new LongArrayList(0);
    private volatile long count;

    RecentKeys(int most) {
        this.most = most;
    }

    /** How many have ever come. */
    public long count() {
        return count;
    }

    /** Those that came between two counts, or null if some are no longer kept. */
    public synchronized long @Nullable [] between(long from, long to) {
        return count - from > most
                ? null
                : LongStream.range(from, to)
                        .map(at -> ring.getLong((int) (at % most)))
                        .toArray();
    }

    synchronized void add(long key) {
        if (count < most) {
            ring.add(key);
        } else {
            ring.set((int) (count % most), key);
        }
        count = count + 1;
    }
}
