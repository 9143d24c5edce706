package ringwatch.pipeline.order;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import ringwatch.base.loop.Nanos;

/**
 * Bounds the entries that a leader has appended and not seen committed. A few may wait for disks and processors. Those that merely
 * travel come on top: as many as fit into the quickest commit, which between sites is a round trip.
 */
final class EntriesUnderWay {
    /** An entry not seen in the log after this long is taken for lost, which frees its slot. */
    private static final long LOST_NANOS = Nanos.millis(100);

    private static final int MOST_TRAVELLING = 6;

    private final LongArrayFIFOQueue appendedNanos = new LongArrayFIFOQueue();
    private final int mostWaiting;
    private final long gapNanos;
    private long quickestNanos;

    EntriesUnderWay(int mostWaiting, long gapNanos) {
        this.mostWaiting = mostWaiting;
        this.gapNanos = Math.max(1, gapNanos);
    }

    boolean isEmpty() {
        return appendedNanos.isEmpty();
    }

    boolean hasRoom(boolean forFullEntry) {
        long travelling = Math.min(MOST_TRAVELLING, quickestNanos / gapNanos);
        return appendedNanos.size() < (forFullEntry ? 2L * mostWaiting : mostWaiting) + travelling;
    }

    void add(long nowNanos) {
        appendedNanos.enqueue(nowNanos);
    }

    /** The quickest time creeps up by a hundredth of the difference, so it follows a change of distance within seconds. */
    void onCommitted(long nowNanos) {
        long tookNanos = nowNanos - appendedNanos.dequeueLong();
        quickestNanos = Math.min(tookNanos, quickestNanos + (tookNanos - quickestNanos) / 100);
    }

    void forgetLost(long nowNanos) {
        while (!isEmpty() && nowNanos - appendedNanos.firstLong() > LOST_NANOS) {
            appendedNanos.dequeueLong();
        }
    }

    void clear() {
        appendedNanos.clear();
    }
}
