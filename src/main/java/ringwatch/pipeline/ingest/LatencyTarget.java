package ringwatch.pipeline.ingest;

import ringwatch.base.loop.Nanos;
import ringwatch.pipeline.check.Timeline;

/**
 * The mean latency that the limit is steered to. The log's own time is measured, so a slow log is not taken for an overload, and each
 * level here is a part of the way from that time to the deadline. While load is held back the target falls for as long as answers are
 * late, since clusters differ in how far their slowest answers lie from the mean. Owned by the front loop.
 */
final class LatencyTarget {
    /** The log's time and the target, as reported. Nodes of 0.3.0 steer by the mean of all nodes'. */
    record Levels(long baseNanos, long targetNanos) {}

    // The levels.
    private static final double LOWEST = 0.1;
    private static final double QUICK = 0.18;
    private static final double QUEUED = 0.26;
    private static final double RESTING = 0.35;
    private static final double SLOW = 0.6;

    /** A log that takes longer leaves the checks no time, and the load may well be the cause. */
    private static final long LONGEST_LOG_NANOS = Nanos.millis(85);

    /** The target rises by a step in a period, and falls by up to so many. */
    private static final double STEP = 0.003;

    private static final int MOST_STEPS = 8;

    /** The shares of answers that may be late, and slow. */
    private static final double MOST_LATE = 0.003;

    private static final double MOST_SLOW = 0.02;

    /** Fewer timeouts are worth no more than the rest of the best rate. */
    private static final double LEAST_KEPT = 0.85;

    private final ClusterLoad cluster;
    private double level = RESTING;

    LatencyTarget(ClusterLoad cluster) {
        this.cluster = cluster;
    }

    Levels levels() {
        return new Levels(nanosAt(LOWEST), nanos());
    }

    long nanos() {
        return nanosAt(level);
    }

    long restingNanos() {
        return nanosAt(RESTING);
    }

    /** An answer that is quicker than this met no queue to speak of. */
    long quickNanos() {
        return nanosAt(Math.min(QUICK, level / 2));
    }

    /** Many answers that are slower than this mean that some will soon be late. */
    long slowNanos() {
        return nanosAt(SLOW);
    }

    /** Whether answers plainly wait inside the cluster. */
    boolean isQueued() {
        return cluster.latencyNanos() > nanosAt(QUEUED);
    }

    /** Whether more than a few are slow. */
    boolean isNearlyLate() {
        return cluster.slowShare() > MOST_SLOW / 2 || cluster.latencyNanos() > slowNanos();
    }

    /** Whether it is the target, and not the cluster, that keeps the rate down. */
    boolean holdsBack() {
        return level < RESTING && cluster.latencyNanos() < restingNanos();
    }

    /**
     * For a period with answers.
     *
     * @param hasBulk the lines of large requests lose nothing by waiting, and so should make no queue
     * @param lateAnyway the share of answers that less load would not bring in time
     */
    void endPeriod(boolean isShedding, boolean hasBulk, double lateAnyway) {
        // Pauses and long searches make answers slow at any load, so slow ones count only where there is a queue.
        boolean heedsSlow = lateAnyway < MOST_SLOW / 2 && isQueued();
        double excess = Math.max(
                cluster.lateShare() / (MOST_LATE + lateAnyway), heedsSlow ? cluster.slowShare() / MOST_SLOW : 0);
        boolean mayFall = (isShedding || hasBulk) && cluster.runsAt(LEAST_KEPT);
        level -= STEP * (mayFall ? Math.min(MOST_STEPS, excess - 1) : -1);
        level = Math.clamp(level, LOWEST, hasBulk ? QUEUED : RESTING);
    }

    private long nanosAt(double part) {
        long logNanos = Math.min(cluster.logNanos(), LONGEST_LOG_NANOS);
        return logNanos + (long) (part * (double) (Timeline.BUDGET_NANOS - logNanos));
    }
}
