package ringwatch.serve.metrics;

import java.util.ArrayList;
import java.util.List;
import ringwatch.base.loop.Nanos;

/**
 * Tells how long some free space will last, from how live traffic filled it over the last hour. Trimming and merging free space in
 * bursts, so only each minute's lowest use counts. After bulk work it measures anew, and keeps the pace that it knew meanwhile.
 * One thread notes, and any may ask.
 */
public final class Forecast {
    private static final long PERIOD_NANOS = Nanos.seconds(60);
    private static final double PERIODS_PER_HOUR = 60;
    private static final int FEWEST_PERIODS = 3;
    private static final int MOST_PERIODS = 61;

    /** The one with the bulk work, and one in which the log is trimmed of it. */
    private static final int PERIODS_OF_BULK = 2;

    private final List<Long> lows = new ArrayList<>();
    private long periodStartNanos;
    private long low;

    /** How many of the last periods had only live traffic. Below zero while bulk work has not worn off. */
    private int livePeriods;

    private int periodsWithoutPace;
    private volatile double bytesPerHour;

    /** What is used may be counted from any base. */
    public Forecast(long nowNanos, long usedBytes) {
        this.periodStartNanos = nowNanos;
        this.low = usedBytes;
    }

    public void note(long nowNanos, long usedBytes, boolean isBulk) {
        if (isBulk) {
            livePeriods = -PERIODS_OF_BULK;
        }
        if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
            periodStartNanos += PERIOD_NANOS;
            endPeriod();
            low = usedBytes;
        }
        low = Math.min(low, usedBytes);
    }

    /** Infinite while nothing fills, and for the first few minutes. */
    public double hoursToFill(long freeBytes) {
        double rate = bytesPerHour;
        return freeBytes <= 0 ? 0 : rate > 0 ? freeBytes / rate : Double.POSITIVE_INFINITY;
    }

    private void endPeriod() {
        lows.add(low);
        if (lows.size() > MOST_PERIODS) {
            lows.removeFirst();
        }
        livePeriods = Math.min(livePeriods + 1, MOST_PERIODS);
        periodsWithoutPace = livePeriods >= FEWEST_PERIODS ? 0 : periodsWithoutPace + 1;
        if (periodsWithoutPace == 0) {
            measure(livePeriods);
        } else if (periodsWithoutPace >= MOST_PERIODS) {
            // Bulk work that never pauses is how this node fills.
            measure(MOST_PERIODS);
        }
    }

    private void measure(int periods) {
        bytesPerHour = (lows.getLast() - lows.get(lows.size() - periods)) * PERIODS_PER_HOUR / (periods - 1);
    }
}
