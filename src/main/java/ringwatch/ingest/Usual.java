package ringwatch.ingest;

import org.jspecify.annotations.Nullable;
import ringwatch.loop.Nanos;

/**
 * Learns the median time of an answer when nothing queues. Holding back cannot cure slow machines, but mistaking a queue
 * for them makes it longer. So the figure falls readily, and rises only on evidence.
 */
final class Usual {
    private static final double FALL = 0.1;
    private static final double RISE = 0.05;

    /** Slower machines leave no time for a check, and are not worth keeping busy. */
    private static final double MOST_MILLIS = 100;

    /** A decision takes three trips through the log, and its search about as long as a fourth. */
    private static final int TRIPS_PER_DECISION = 4;

    /** A median of over this many times what the log's trips would explain shows a queue. */
    private static final double SPREAD = 2;

    /** If what the cluster has under way has shrunk to this part and answers are hardly quicker, it is not what makes them slow. */
    private static final double TELLING_SHRINK = 0.7;

    private static final double TELLING_GAIN = 0.9;

    /** Timeouts that outlast a stall put the figure in doubt. If it was right, shrinking in vain brings it back. */
    private static final int STALL_PERIODS = 3;

    private static final double LATE_PART = 0.005;

    private static final double TAIL_GAIN = 0.1;
    private static final int NEAR_FLOOR = 4;

    /** With less strain on the average node nothing queues, even if work is kept out. */
    private static final long STRAINED_NANOS = Nanos.millis(2);

    /** With more, a queue stands for sure, however little this node adds to it. */
    private static final long QUEUED_NANOS = Nanos.millis(5);

    private long strainNanos = STRAINED_NANOS;
    private double tailMillis;
    private int latePeriods;
    private double millis;
    private double expectedMillis = MOST_MILLIS;
    private boolean hasAnswers;

    /** The last period of the present run of slow ones that was clearly quicker than those before it. */
    private Steering.@Nullable Period slowFrom;

    double millis() {
        return millis;
    }

    /** Checks queue apart from the log, so its trips show how slow the machines are even under a flood. */
    void onLogTrip(long usualNanos) {
        expectedMillis = (double) (TRIPS_PER_DECISION * usualNanos) / Nanos.millis(1);
    }

    double expectedMillis() {
        return expectedMillis;
    }

    void onStrain(long meanNanos) {
        strainNanos = meanNanos;
    }

    /** A load that rose slowly has taught it the queue's times. */
    void onOverload() {
        doubt();
        tailMillis = Math.min(tailMillis, Steering.SAFE_MILLIS);
        latePeriods++;
        slowFrom = null;
    }

    /** The 97th percentile when nothing queues, or nearly everything is kept out. */
    double tailMillis() {
        return tailMillis;
    }

    /** {@code heldBack} says whether any work was kept out, and {@code isSlow} whether the window shrinks. */
    void onPeriod(Steering.Period period, boolean heldBack, boolean isSlow, double windowInFloors) {
        boolean isAtFloor = windowInFloors <= 1;
        boolean isUnqueued = !heldBack || strainNanos < STRAINED_NANOS;
        if ((isUnqueued || windowInFloors <= NEAR_FLOOR) && period.inTime() > period.late()) {
            tailMillis += (period.tailMillis() - tailMillis) * TAIL_GAIN;
        }
        // Machines with so slow a tail time some out at any load.
        boolean isTelling = tailMillis <= Steering.SAFE_MILLIS;
        latePeriods = isTelling && period.late() > LATE_PART * period.inTime() ? latePeriods + 1 : 0;
        if (heldBack && latePeriods > STALL_PERIODS) {
            doubt();
        }
        if (period.late() > period.inTime()) {
            slowFrom = null;
            return;
        }
        millis = hasAnswers ? millis : Math.min(expectedMillis, period.quickestMillis());
        hasAnswers = true;
        double credible = Math.min(period.medianMillis(), Math.min(MOST_MILLIS, SPREAD * expectedMillis));
        if (period.medianMillis() < millis) {
            millis += (period.medianMillis() - millis) * FALL;
        } else if (isSlow && strainNanos < QUEUED_NANOS && (isAtFloor || hasShrunkInVain(period))) {
            millis = Math.max(millis, credible);
        } else if (isUnqueued) {
            millis += Math.max(0, Math.min(period.medianMillis(), MOST_MILLIS) - millis) * RISE;
        }
        if (!isSlow) {
            slowFrom = null;
        } else if (slowFrom == null || period.medianMillis() < TELLING_GAIN * slowFrom.medianMillis()) {
            slowFrom = period;
        }
    }

    /** No answer is quicker than its trips through the log, and a window that waited for one would close. */
    private void doubt() {
        millis = Math.max(millis * (1 - FALL), Math.min(millis, expectedMillis));
    }

    private boolean hasShrunkInVain(Steering.Period period) {
        return slowFrom != null
                && period.mostInCluster() <= TELLING_SHRINK * slowFrom.mostInCluster()
                && period.medianMillis() >= TELLING_GAIN * slowFrom.medianMillis();
    }
}
