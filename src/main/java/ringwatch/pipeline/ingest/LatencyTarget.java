package ringwatch.pipeline.ingest;

import ringwatch.base.loop.Nanos;
import ringwatch.pipeline.check.Timeline;

/**
 * The mean latency that concurrency limits are steered to. It lies somewhat above the <i>base</i>, which is the latency of a load that
 * the cluster carries well. So slow machines are not taken for an overload. Above that it falls while answers are slow or late, since
 * clusters differ in how far their slowest answers lie from the mean. Owned by the front loop.
 */
final class LatencyTarget {
    /** The nodes take each other's mean, so that one that has just started soon has the same. */
    record Levels(long baseNanos, long targetNanos) {}

    /** The shares of answers that may be slow, and late. Noisy hosts make some late at any load. */
    private record Tolerance(double slow, double late) {
        /** Positive while they are kept. */
        double margin(ClusterLoad load, boolean heedsSlow) {
            return Math.min(heedsSlow ? 1 - load.slowShare() / slow : 1, 1 - load.lateShare() / late);
        }
    }

    /** While load is being held back, and before that. */
    private static final Tolerance HOLDING = new Tolerance(0.01, 0.004);

    private static final Tolerance OPEN = new Tolerance(0.1, 0.02);

    /** More are late only in a stall, which says nothing of the load. */
    private static final double LATE_IN_STALL = 0.5;

    /** Up to this multiple of the base there is no queue. The target rests so far above the base. */
    private static final double LEAST_OF_BASE = 1.2;

    private static final double QUEUE_NANOS = 30e6;
    private static final double NOISE_OF_BASE = 0.75;

    /** Answers that take this multiple of the log's time have met a queue, even if the base has learnt it. */
    private static final double QUEUED_OF_LOG = 3;

    /** A quick cluster may have this much, and a slow one no more than that. */
    private static final double AMPLE_NANOS = 45e6;

    static final long HIGHEST_NANOS = Nanos.millis(115);

    /** The target rises by at most this much in a period, and falls up to so many times as fast. */
    private static final double STEP_NANOS = 0.5e6;

    private static final double MOST_STEPS_DOWN = 5;

    /** The base begins as the mean of so many periods. It follows a change in so many: down, up, and when it has proved wrong. */
    private static final int FIRST_PERIODS = 10;

    private static final int PERIODS_DOWN = 30;
    private static final int PERIODS_UP = 150;
    private static final int PERIODS_WHEN_WRONG = 5;

    /** Cuts are futile once they have gone on for so many periods, and left only this share of the throughput. */
    private static final int FUTILE_PERIODS = 8;

    private static final double FUTILE_SPEED = 0.6;

    private double baseNanos = AMPLE_NANOS - QUEUE_NANOS;
    private double targetNanos = AMPLE_NANOS;
    private int periods;
    private int periodsAbove;

    Levels levels() {
        return new Levels((long) baseNanos, (long) targetNanos);
    }

    long nanos() {
        return (long) targetNanos;
    }

    /** The base, and room for its noise. Only in a flood is the target less. */
    long roomyNanos() {
        return (long) Math.clamp(
                baseNanos + Math.min(NOISE_OF_BASE * baseNanos, QUEUE_NANOS), QUEUE_NANOS, (double) HIGHEST_NANOS);
    }

    /** An answer that is quicker than this met no queue to speak of. */
    long quickNanos() {
        return (long) Math.max(leastNanos(), 0.6 * targetNanos);
    }

    /** Many answers that are slower than this mean that some will soon be late. */
    long slowNanos() {
        return (long) (baseNanos + 0.6 * (Timeline.BUDGET_NANOS - baseNanos));
    }

    /** For lines that lose nothing by waiting, and so should make nobody late. */
    long bulkNanos() {
        return (long) Math.min(targetNanos, Math.max(AMPLE_NANOS, leastNanos()));
    }

    /** For a period with answers. Unless it may tighten, it does not stay below {@link #roomyNanos}. */
    void endPeriod(ClusterLoad load, boolean isHolding, boolean mayTighten) {
        baseNanos = (double) load.levels().baseNanos();
        targetNanos = (double) load.levels().targetNanos();
        if (load.lateShare() < LATE_IN_STALL) {
            learnBase(load, isHolding);
        }
        double lowestNanos = mayTighten ? 0 : Math.min((double) roomyNanos(), targetNanos + 2 * STEP_NANOS);
        if (load.lateShare() < LATE_IN_STALL || isHolding) {
            targetNanos += STEP_NANOS * Math.max(-MOST_STEPS_DOWN, steps(load, isHolding));
        }
        targetNanos = Math.clamp(Math.max(targetNanos, lowestNanos), AMPLE_NANOS / 2, (double) HIGHEST_NANOS);
    }

    /** The base may be that of a far lighter load, so while the target holds load back it rises for as long as the answers allow. */
    private double steps(ClusterLoad load, boolean isHolding) {
        // Searches of many rounds are slow at any load, so near the base only late answers count.
        boolean heedsSlow = targetNanos > Math.min((double) roomyNanos(), QUEUED_OF_LOG * (double) load.logNanos());
        return isHolding
                ? Math.min(HOLDING.margin(load, heedsSlow), !heedsSlow || load.latencyNanos() > quickNanos() ? 1 : 0)
                : Math.min(OPEN.margin(load, heedsSlow), targetNanos < restingNanos() ? 1 : -1);
    }

    private void learnBase(ClusterLoad load, boolean isHolding) {
        double latency = (double) load.latencyNanos();
        // The backlog of a stall makes answers slow and few, as a base that is too low would.
        periodsAbove =
                latency > Math.max(targetNanos, (double) roomyNanos()) && !load.hasOverdue() ? periodsAbove + 1 : 0;
        boolean isCalm = !isHolding && !load.hasQueue() && load.lateShare() < OPEN.late / 2;
        if (periods == 0 || (isCalm && periods < FIRST_PERIODS)) {
            moveBase(latency, ++periods);
            targetNanos = restingNanos();
        } else if (periods < FIRST_PERIODS && !isHolding && baseNanos < Math.min(latency, (double) load.logNanos())) {
            // The nodes' first guesses are in their mean. The queue that those cause would keep it from being put
            // right.
            moveBase((double) load.logNanos(), 1);
            targetNanos = restingNanos();
        } else if (latency < baseNanos) {
            moveBase(latency, isHolding && latency * LEAST_OF_BASE < baseNanos ? PERIODS_WHEN_WRONG : PERIODS_DOWN);
        } else if (periodsAbove >= FUTILE_PERIODS
                && load.throughput().speed() < FUTILE_SPEED * (1 - load.lateShare())) {
            moveBase(latency, PERIODS_WHEN_WRONG);
        } else if (isCalm || (periodsAbove >= FUTILE_PERIODS && load.lateShare() < HOLDING.late)) {
            moveBase(latency, PERIODS_UP);
        }
    }

    private void moveBase(double towardsNanos, int inPeriods) {
        baseNanos += (towardsNanos - baseNanos) / inPeriods;
    }

    private double leastNanos() {
        return Math.clamp(LEAST_OF_BASE * baseNanos, AMPLE_NANOS / 2, (double) HIGHEST_NANOS);
    }

    private double restingNanos() {
        return Math.clamp(baseNanos + QUEUE_NANOS, AMPLE_NANOS, (double) HIGHEST_NANOS);
    }
}
