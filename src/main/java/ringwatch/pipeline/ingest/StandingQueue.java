package ringwatch.pipeline.ingest;

import ringwatch.base.loop.Nanos;
import ringwatch.cluster.ledger.RecentPast;

/**
 * Tells a queue that too much load makes from one that a stall leaves behind, which drains by itself. A long queue stands
 * if it came with a surge of transfers, or if it does not halve in the time that a stall of its length needs to drain. Owned
 * by the front loop.
 */
final class StandingQueue {
    /** A queue is long from this delay on. */
    static final long LONG_NANOS = Nanos.millis(40);

    /** The longest stall that is sat out. */
    static final long STALL_NANOS = Nanos.millis(1250);

    /** At five sixths of the capacity, what a stall leaves takes this many times the stall to drain. */
    private static final int DRAIN_FACTOR = 5;

    /** Random arrivals make a long queue now and then, which lasts no longer than this. */
    private static final long PATIENCE_NANOS = Nanos.millis(150);

    /** No answer for this long is a stall. */
    private static final long SILENCE_NANOS = Nanos.millis(100);

    /** In a stall the oldest work ages as fast as the clock. Reports come late, so this share of that counts too. */
    private static final double STALL_SLOPE = 0.6;

    /** A surge exceeds the earlier rate by this share, and by so many standard deviations of random arrivals. */
    private static final double SURGE_SHARE = 0.08;

    private static final double SURGE_DEVIATIONS = 4;

    private final RecentPast history = new RecentPast();
    private long transfers;
    private double requestSize = 1;
    private boolean isLong;
    private long longSinceNanos;
    private long drainedByNanos;
    private long shortNanos;
    private long stallNanos;
    private long peakNanos;
    private long transfersBefore;
    private double earlierPerNano;

    StandingQueue(long nowNanos) {
        drainedByNanos = nowNanos;
        shortNanos = nowNanos;
    }

    /** Transfers have been under way for so long with no answer to any. A stall of the log makes its queues only when it ends. */
    void onSilence(long nowNanos, long silentNanos) {
        long nanos = Math.min(silentNanos, STALL_NANOS);
        if (nanos >= SILENCE_NANOS) {
            allowDraining(nowNanos - nanos, nanos);
        }
    }

    /** Some node has let in so many more. */
    void onAdmitted(int moreTransfers, int requests) {
        transfers += moreTransfers;
        if (requests > 0) {
            requestSize += ((double) moreTransfers / requests - requestSize) / 16;
        }
    }

    /** On every tick, with the delay over all queues and in the longest. A surge counts only at a node with much under way. */
    boolean stands(long nowNanos, long totalNanos, long longestNanos, boolean isBusy) {
        history.note(nowNanos, transfers);
        shortNanos = longestNanos < LONG_NANOS / 2 ? nowNanos : shortNanos;
        if (totalNanos < LONG_NANOS) {
            isLong = false;
            return false;
        } else if (!isLong) {
            begin(nowNanos);
        }
        long lastedNanos = nowNanos - longSinceNanos;
        if ((double) longestNanos >= STALL_SLOPE * (double) (nowNanos - shortNanos) && longestNanos >= LONG_NANOS) {
            stallNanos = Math.clamp(longestNanos, stallNanos, STALL_NANOS);
            allowDraining(longSinceNanos, stallNanos);
        }
        peakNanos = Math.max(peakNanos, longestNanos);
        if (peakNanos >= 2 * SILENCE_NANOS && longestNanos < peakNanos / 2) {
            allowDraining(nowNanos, Math.min(peakNanos, STALL_NANOS));
            peakNanos = longestNanos;
        }
        return (isBusy && isSurge(lastedNanos, 0)) || nowNanos - drainedByNanos > 0;
    }

    private void allowDraining(long fromNanos, long nanos) {
        drainedByNanos += Math.max(0, fromNanos + PATIENCE_NANOS + DRAIN_FACTOR * nanos - drainedByNanos);
    }

    private void begin(long nowNanos) {
        isLong = true;
        longSinceNanos = nowNanos;
        stallNanos = 0;
        peakNanos = 0;
        allowDraining(nowNanos, 0);
        measureEarlierRate(nowNanos);
    }

    /** Whether the cluster is taking in clearly more than it did before any queue. */
    boolean isSurging(long nowNanos, int unreported) {
        if (!isLong) {
            measureEarlierRate(nowNanos);
        }
        return isSurge(isLong ? nowNanos - longSinceNanos : 0, unreported);
    }

    /** Senders may have stalled too. So the count starts a stall earlier, and their silence offsets the burst after it. */
    private void measureEarlierRate(long nowNanos) {
        transfersBefore = history.at(nowNanos - STALL_NANOS);
        // The shorter span is for a load that has only just begun.
        earlierPerNano =
                Math.max(rate(nowNanos - STALL_NANOS, STALL_NANOS), rate(nowNanos - PATIENCE_NANOS, STALL_NANOS / 2));
    }

    private double rate(long endNanos, long spanNanos) {
        return (double) (history.at(endNanos) - history.at(endNanos - spanNanos)) / (double) spanNanos;
    }

    private boolean isSurge(long lastedNanos, int unreported) {
        double expected = earlierPerNano * (double) (STALL_NANOS + lastedNanos);
        double margin = SURGE_SHARE * expected + SURGE_DEVIATIONS * Math.sqrt(expected * requestSize);
        return (double) (transfers + unreported - transfersBefore) > expected + margin;
    }
}
