package ringwatch.cluster.ledger;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import ringwatch.base.loop.Nanos;

/** Remembers how a rising number stood over the last few seconds, which tells the age of a position without a clock in the log. */
public final class RecentPast {
    public static final long MEMORY_NANOS = Nanos.seconds(5);

    /** When the number changed, oldest first, and to what. */
    private final LongArrayList times = new LongArrayList();

    private final LongArrayList values = new LongArrayList();

    private final long memoryNanos;

    public RecentPast() {
        this(MEMORY_NANOS);
    }

    public RecentPast(long memoryNanos) {
        this.memoryNanos = memoryNanos;
    }

    public void note(long nowNanos, long value) {
        if (!values.isEmpty() && values.getLong(values.size() - 1) == value) {
            return;
        }
        times.add(nowNanos);
        values.add(value);
        if (nowNanos - times.getLong(0) > 2 * memoryNanos) {
            // One mark older than the memory stays, as it gives the value at the memory's edge.
            int old = marksBy(nowNanos - memoryNanos) - 1;
            times.removeElements(0, old);
            values.removeElements(0, old);
        }
    }

    /** The value at a moment, or 0 if that is before the first note. */
    public long at(long thenNanos) {
        int marks = marksBy(thenNanos);
        return marks == 0 ? 0 : values.getLong(marks - 1);
    }

    private int marksBy(long thenNanos) {
        int low = 0;
        int high = times.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (times.getLong(middle) - thenNanos <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
