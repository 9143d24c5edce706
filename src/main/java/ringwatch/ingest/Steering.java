package ringwatch.ingest;

import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import ringwatch.loop.Nanos;

/**
 * Watches how long answers take, period by period, and says how a bound on work under way should change so that the slow
 * end of them meets a target. Holding back cannot cure slow machines, so the target lies a little above what is usual
 * when nothing queues.
 */
final class Steering {
    static final long PERIOD_NANOS = Nanos.millis(100);
    static final int FLOOR = 16;

    private static final long LATE_MILLIS = 130;
    private static final double TAIL_PERCENTILE = 95;
    private static final double MIN_TARGET_MILLIS = 55;
    private static final double QUEUEING_MILLIS = 15;
    private static final double MOST_GROWTH = 1.15;
    private static final double UNQUEUED_GROWTH = 1.4;

    /** What is usual falls within a second and rises over five, so that the start of an overload hardly moves it. */
    private static final double USUAL_FALL = 0.1;

    private static final double USUAL_RISE = 0.02;

    /** One period's answers. It is slow if most were above the target. */
    record Period(long inTime, boolean isSlow, double tailMillis, double change) {}

    private final Histogram tookMillis = new Histogram(2);
    private double usualTailMillis = MIN_TARGET_MILLIS - QUEUEING_MILLIS;

    /** Returns whether the answer was late. */
    boolean record(long tookNanos) {
        long millis = Math.clamp(TimeUnit.NANOSECONDS.toMillis(tookNanos), 1, LATE_MILLIS);
        tookMillis.recordValue(millis);
        return millis == LATE_MILLIS;
    }

    /** Gives nothing if there were no answers. {@code heldBack} says whether the bound kept any transfer out. */
    Optional<Period> endPeriod(double bound, boolean heldBack) {
        if (tookMillis.getTotalCount() == 0) {
            return Optional.empty();
        }
        double tail = (double) tookMillis.getValueAtPercentile(TAIL_PERCENTILE);
        double target = Math.max(MIN_TARGET_MILLIS, usualTailMillis + QUEUEING_MILLIS);
        // Near the floor this node causes no queue, so what it then sees is the machines' own slowness.
        if (!heldBack || bound <= 4 * FLOOR || tail < usualTailMillis) {
            usualTailMillis += (tail - usualTailMillis) * (tail < usualTailMillis ? USUAL_FALL : USUAL_RISE);
        }
        boolean isUnqueued = tail <= usualTailMillis + QUEUEING_MILLIS / 3 && tail < (double) LATE_MILLIS;
        // Answers lag the bound by about a period, so going the whole way at once would overshoot.
        double change = isUnqueued ? UNQUEUED_GROWTH : Math.min(Math.sqrt(target / tail), MOST_GROWTH);
        var period = new Period(
                tookMillis.getCountBetweenValues(0, LATE_MILLIS - 1),
                (double) tookMillis.getValueAtPercentile(50) > target,
                tail,
                change);
        tookMillis.reset();
        return Optional.of(period);
    }
}
