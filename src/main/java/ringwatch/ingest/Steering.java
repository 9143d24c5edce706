package ringwatch.ingest;

import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import ringwatch.loop.Nanos;

/**
 * A window on work under way. Answers widen it while even the slow ones are quick, or while most take no longer than is
 * {@link Usual}. A period in which neither holds narrows it.
 */
final class Steering {
    static final long PERIOD_NANOS = Nanos.millis(100);
    static final long LATE_MILLIS = 130;

    private static final double TAIL_PERCENTILE = 97;
    private static final double QUICK_MILLIS = 55;

    /** A slower tail has timeouts behind it, even if the median looks usual. */
    static final double SAFE_MILLIS = 95;

    /** Unless it is within this many times the usual tail, which refusing cannot cure. */
    private static final double TAIL_MARGIN = 1.15;

    /** A median of over this many times the usual one shows a queue, and one within half that margin shows none. */
    private static final double QUEUED = 1.2;

    private static final double UNQUEUED = 1.1;

    /** Answers lag the window by a round trip, so going the whole way at once would overshoot. */
    private static final double GAIN = 0.25;

    private static final double UNQUEUED_GROWTH = 0.2;

    /** One quick period may be luck, so a slow tail holds growth back for a few more. */
    private static final double TAIL_MEMORY = 0.95;

    private static final double MOST_SHARE = 2;

    /** One period's answers. The times are 0 if there were none. */
    record Period(
            long inTime, long late, int mostInCluster, double quickestMillis, double medianMillis, double tailMillis) {
        boolean isEmpty() {
            return inTime + late == 0;
        }

        double lateShare() {
            return (double) late / (double) (inTime + late);
        }
    }

    private final int floor;
    private final Histogram tookMillis = new Histogram(2);
    private final Usual usual = new Usual();
    private final Lateness lateness = new Lateness();
    private double share = 1;
    private double window;
    private double recentTailMillis;

    private int mostUnderWay;
    private int mostInCluster;
    private boolean wasAllLate;

    /** A timeout's check is still in the queue, so its place stays taken until an answer in time shows that it has gone. */
    private int lateInARow;

    Steering(int floor) {
        this.floor = floor;
        this.window = floor;
    }

    double window() {
        return Math.max(floor, window - lateInARow);
    }

    void keepWithin(double least, double most) {
        window = Math.max(floor, Math.max(least, Math.min(window, most)));
    }

    /** All nodes' transfers stand in the same queues. */
    void onOwed(int inCluster) {
        mostInCluster = Math.max(mostInCluster, inCluster);
    }

    /**
     * How many times the average node's intake this one has. Above the average it widens more slowly and narrows faster, or
     * the node that is slowest to see a queue would come to take in everything.
     */
    void onShare(double timesTheAverage) {
        share = Math.clamp(timesTheAverage, 1 / MOST_SHARE, MOST_SHARE);
    }

    Lateness lateness() {
        return lateness;
    }

    Usual usual() {
        return usual;
    }

    /** A window that leaves steady traffic of this rate room for its ups and downs. */
    double ampleFor(double perMilli) {
        return perMilli * Math.max(QUICK_MILLIS, 2 * usual.millis());
    }

    /** A window that is mostly empty has not been put to the test, and does not grow. */
    void onAnswered(long tookNanos, int underWay) {
        long millis = Math.clamp(TimeUnit.NANOSECONDS.toMillis(tookNanos), 1, LATE_MILLIS);
        tookMillis.recordValue(millis);
        mostUnderWay = Math.max(mostUnderWay, underWay);
        lateInARow = millis == LATE_MILLIS ? lateInARow + 1 : 0;
        if (2 * underWay >= window && lateInARow == 0) {
            double room = QUICK_MILLIS / Math.max((double) millis, recentTailMillis) - 1;
            window += Math.clamp(GAIN * room, 0, 1);
        }
    }

    /** {@code heldBack} says whether any work was kept out. */
    Period endPeriod(boolean heldBack) {
        long late = tookMillis.getCountAtValue(LATE_MILLIS);
        var period = new Period(
                tookMillis.getTotalCount() - late,
                late,
                Math.max(mostUnderWay, mostInCluster),
                percentile(0),
                percentile(50),
                percentile(TAIL_PERCENTILE));
        recentTailMillis = Math.max(period.tailMillis, recentTailMillis * TAIL_MEMORY);
        if (!period.isEmpty()) {
            lateness.onPeriod(period);
            if (lateness.showsOverload()) {
                usual.onOverload();
            } else {
                usual.onPeriod(period, heldBack, excess(period) > 1, window / floor);
            }

            double safeMillis = Math.max(SAFE_MILLIS, TAIL_MARGIN * usual.tailMillis());
            double excess = Math.max(excess(period), heldBack ? period.tailMillis / safeMillis : 0);
            excess = Math.max(excess, lateness.showsOverload() ? 1 + period.lateShare() : 0);
            // While a backlog drains, the late answers already keep the window shut.
            if (excess > 1 && !(wasAllLate && period.inTime == 0)) {
                window = Math.max(floor, window / Math.pow(excess, share / 2));
            } else if (period.medianMillis <= UNQUEUED * usual.millis() && 2 * mostUnderWay >= window) {
                window *= 1 + UNQUEUED_GROWTH / share;
            }
            wasAllLate = period.inTime == 0;
        }
        tookMillis.reset();
        mostUnderWay = 0;
        mostInCluster = 0;
        return period;
    }

    /** How many times too slow the answers were. */
    private double excess(Period period) {
        return Math.min(period.tailMillis / QUICK_MILLIS, period.medianMillis / (QUEUED * usual.millis()));
    }

    private double percentile(double percent) {
        return (double) tookMillis.getValueAtPercentile(percent);
    }
}
