package ringwatch.pipeline.ingest;

import ringwatch.base.loop.Nanos;
import ringwatch.pipeline.check.Timeline;

/**
 * The mean latency that the limit is made for. The log's own time is measured, so a slow log is not taken for an overload, and each
 * level here is a part of the way from that time to the deadline. While load is held back the target falls for as long as answers are
 * late, since clusters differ in how far their slowest answers lie from the mean. Owned by the front loop.
 */
final class LatencyTarget {
    /** The usual latency and the target, as reported. Nodes of 0.3.0 steer by the mean of all nodes'. */
    record Levels(long baseNanos, long targetNanos) {}

    // The levels.
    private static final double LOWEST = 0.1;
    private static final double QUICK = 0.18;
    private static final double QUEUED = 0.24;
    private static final double RESTING = 0.33;
    private static final double SLOW = 0.6;

    /** A log that takes longer leaves the checks no time, and the load may well be the cause. */
    private static final long LONGEST_LOG_NANOS = Nanos.millis(85);

    private static final long LONGEST_LOG_IN_FLOOD_NANOS = Nanos.millis(55);

    /** However slow the log is, an answer is slow from the first time on, and has met no queue within the second of the log's. */
    private static final long SLOWEST_NANOS = Nanos.millis(100);

    private static final long LEAST_QUEUE_NANOS = Nanos.millis(20);

    /** Long searches and busy hosts make answers slow with no queue. A queue then shows as this multiple of their usual time. */
    private static final double OF_USUAL = 1.35;

    /** What is usual is the mean of about so many periods with no queue. */
    private static final int USUAL_PERIODS = 200;

    private static final int KNOWN_PERIODS = 20;

    /** Where a round trip is long, a pause must not cost the transfers behind it another. They get room for at most so long a one. */
    private static final long PAUSE_NANOS = Nanos.millis(25);

    /** The target moves by this share in a period, and by up to so many times that if it is far off. */
    private static final double STEP = 0.01;

    private static final int MOST_STEPS = 8;

    /** The first answers after the limit has tightened are of what went in before. */
    private static final int SETTLING_PERIODS = 5;

    /** The shares of answers that may be late, and slow. */
    private static final double MOST_LATE = 0.003;

    private static final double MOST_SLOW = 0.02;
    private static final double LATE_FOR_ROOM = 0.03;

    /** Fewer timeouts are worth no more than the rest of the best rate. */
    private static final double LEAST_KEPT = 0.85;

    /** Nor are they worth the room for the usual load and some resends, without which an overload would never end. */
    private static final double OVER_USUAL = 1.15;

    private static final double WELL_OVER_USUAL = 1.3;

    /** Hosts can be slow at any load, as while code is compiled again. So the target is cut further only if more than this share is late. */
    private static final double LEAST_SHARE = 0.5;

    /** The limit is taken to have room for at most this multiple of the present rate. It is underused below this share of its time. */
    private static final double MOST_SLACK = 1.4;

    private static final double UNDERUSED = 0.88;

    private final ClusterLoad cluster;

    /** The target's share of the resting level. */
    private double share = 1;

    private boolean isFlooded;
    private int heldPeriods;
    private double meanNanos;
    private int usualPeriods;
    private double usualBeyondLogNanos;
    private double usualLateShare;
    private double usualRate;

    LatencyTarget(ClusterLoad cluster) {
        this.cluster = cluster;
    }

    Levels levels() {
        return new Levels(Math.max(nanosAt(LOWEST), usualNanos()), restingNanos());
    }

    long nanos() {
        return (long) (share * (double) aimNanos());
    }

    /** The same for lines that lose nothing by waiting. */
    long strictNanos() {
        return (long) (Math.min(1, share) * (double) restingNanos());
    }

    long restingNanos() {
        return Math.max(nanosAt(RESTING), queuedNanos() + nanosAt(RESTING) - nanosAt(QUEUED));
    }

    /** While the cluster is not full. A log that is slower than the deadline makes all late, and holding them back would not help. */
    long openNanos() {
        return Math.max(
                Math.clamp(usualNanos() + 2 * cluster.logNanos(), restingNanos(), restingNanos() + PAUSE_NANOS),
                2 * cluster.logNanos());
    }

    /** An answer that is quicker than this met no queue to speak of. */
    long quickNanos() {
        return Math.max(nanosAt(QUICK), usualNanos());
    }

    /** Many answers that are slower than this mean that some will soon be late. */
    long slowNanos() {
        return Math.min(nanosAt(SLOW), SLOWEST_NANOS);
    }

    /** Whether answers plainly wait inside the cluster. */
    boolean isQueued() {
        return cluster.hasAnswers()
                && cluster.latencyNanos() > Math.max(queuedNanos(), cluster.logNanos() + LEAST_QUEUE_NANOS);
    }

    /** Whether answers take no longer than the limit is made for. */
    boolean isKept() {
        return cluster.hasAnswers() && cluster.latencyNanos() < restingNanos();
    }

    /** The share of answers that it is not worth refusing anything for. */
    double toleratedLateShare() {
        return isFlooded ? 0 : Math.max(2 * usualLateShare, needsRoom() ? LATE_FOR_ROOM : 0);
    }

    /** Whether answers are late now and then at a load that the cluster carries well. */
    boolean isOftenLate() {
        return usualLateShare > MOST_SLOW / 2;
    }

    /** The multiple of the present rate that the limit has room for, at the latency of the last moments. */
    double slack() {
        return Math.clamp((double) nanos() / (meanNanos + 1), 1, MOST_SLACK);
    }

    /**
     * @param isHolding load is being held back
     * @param hasBacklog far more is in flight than the limit allows, so late answers are not the target's doing
     */
    void endPeriod(boolean isHolding, boolean hasBacklog, boolean isFlooded) {
        this.isFlooded = isFlooded;
        if (cluster.hasAnswers()) {
            if (!isHolding && cluster.queued().all() == 0) {
                learn();
            }
            meanNanos +=
                    ((double) cluster.latencyNanos() - meanNanos) * Admission.PERIOD_NANOS / ClusterLoad.MEMORY_NANOS;
            steer(isHolding && !hasBacklog);
        }
    }

    private void learn() {
        usualPeriods = Math.min(usualPeriods + 1, USUAL_PERIODS);
        usualBeyondLogNanos +=
                ((double) (cluster.latencyNanos() - cluster.logNanos()) - usualBeyondLogNanos) / usualPeriods;
        usualRate += (cluster.inTimeRate() - usualRate) / usualPeriods;
        usualLateShare += (cluster.lateShare() - usualLateShare) / usualPeriods;
    }

    /** Only in a flood, where much is refused anyway, does it aim below what is usual. Else its refusals would keep the overload going. */
    private void steer(boolean isHolding) {
        double lateAnyway = toleratedLateShare();
        // Pauses and long searches make answers slow at any load, so slow ones count only where there is a queue.
        boolean heedsSlow = lateAnyway < MOST_SLOW / 2 && cluster.latencyNanos() > quickNanos();
        double excess = Math.max(
                cluster.lateShare() / (MOST_LATE + lateAnyway), heedsSlow ? cluster.slowShare() / MOST_SLOW : 0);
        boolean isTooSlow = cluster.latencyNanos()
                > (isFlooded ? restingNanos() : Math.max(slowNanos(), cluster.logNanos() + 2 * LEAST_QUEUE_NANOS));
        heldPeriods = isHolding && !cluster.isStalled() ? heldPeriods + 1 : 0;
        boolean hasRateToSpare = cluster.runsAt(LEAST_KEPT) && cluster.inTimeRate() > OVER_USUAL * usualRate;
        boolean mayFall =
                heldPeriods > SETTLING_PERIODS && (isTooSlow || (hasRateToSpare && (isFlooded || !isOftenLate())));
        double steps = mayFall ? Math.min(MOST_STEPS, excess - 1) : isQueued() ? -1 : -MOST_STEPS / 2.0;
        // With no queue in the cluster, the limit is all that keeps its rate down.
        steps = cluster.latencyNanos() < nanosAt(LOWEST) ? -MOST_STEPS : steps;
        double unqueued = (double) queuedNanos() / (double) restingNanos();
        // However late the answers are, the limit keeps room for half of those that come. So it recovers with them.
        double floor = LEAST_SHARE * cluster.speed();
        double least = cluster.lateShare() > LEAST_SHARE ? 0 : isTooSlow || isFlooded ? LEAST_SHARE : unqueued;
        // Answers come in lumps, so a limit is never all used. Where trips are long that keeps the rate down, so it
        // grows until they take their time.
        boolean isUnderused = isHolding && hasLongTrips() && meanNanos < UNDERUSED * (double) aimNanos();
        double roomiest =
                needsRoom() ? MOST_SLACK : Math.clamp((double) SLOWEST_NANOS / (double) aimNanos(), 1, MOST_SLACK);
        double most = isUnderused ? roomiest : Math.max(1, share - MOST_STEPS * STEP / 2);
        share = Math.clamp(Math.max(share * (1 - STEP * steps), Math.min(share, least)), floor, most);
    }

    /**
     * Where trips are long or hosts often pause, a smaller limit is a lower rate, and the resends of a burst would never be worked off.
     * Some timeouts cost less than that, except in a flood, or once it decides well over its usual load.
     */
    private boolean needsRoom() {
        boolean isWellOver = usualPeriods > KNOWN_PERIODS && cluster.inTimeRate() > WELL_OVER_USUAL * usualRate;
        return !isFlooded && (isOftenLate() || (hasLongTrips() && !isWellOver));
    }

    private boolean hasLongTrips() {
        return 2 * cluster.logNanos() > nanosAt(RESTING);
    }

    private long aimNanos() {
        long roomyNanos = Math.min((restingNanos() + openNanos()) / 2, SLOWEST_NANOS);
        return Math.max(restingNanos(), needsRoom() ? roomyNanos : 0);
    }

    private long usualNanos() {
        return Math.min(nanosAt(0) + (long) usualBeyondLogNanos, slowNanos());
    }

    private long queuedNanos() {
        return Math.clamp((long) (OF_USUAL * (double) usualNanos()), nanosAt(QUEUED), slowNanos());
    }

    private long nanosAt(double part) {
        long logNanos = Math.min(cluster.logNanos(), isFlooded ? LONGEST_LOG_IN_FLOOD_NANOS : LONGEST_LOG_NANOS);
        return logNanos + (long) (part * (double) (Timeline.BUDGET_NANOS - logNanos));
    }
}
