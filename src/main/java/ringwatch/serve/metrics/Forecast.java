package ringwatch.serve.metrics;

import java.util.ArrayDeque;
import ringwatch.base.loop.Nanos;

/**
 * Tells how long some free space will last, from how it shrank over the last hour. Trimming and merging free space in
 * bursts, so only each minute's highest reading counts. One thread notes, and any may ask.
 */
public final class Forecast {
    private static final long PERIOD_NANOS = Nanos.seconds(60);
    private static final double PERIODS_PER_HOUR = 60;
    private static final int FEWEST_PERIODS = 3;
    private static final int MOST_PERIODS = 61;

    private final ArrayDeque<Long> peaks = new ArrayDeque<>();
    private long periodStartNanos;
    private long peak;
    private volatile long freeBytes;
    private volatile double bytesPerHour;

    public Forecast(long nowNanos, long freeBytes) {
        this.periodStartNanos = nowNanos;
        this.peak = freeBytes;
        this.freeBytes = freeBytes;
    }

    public void note(long nowNanos, long free) {
        freeBytes = free;
        if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
            periodStartNanos += PERIOD_NANOS;
            endPeriod();
            peak = free;
        }
        peak = Math.max(peak, free);
    }

    public long freeBytes() {
        return freeBytes;
    }

    /** Infinite while the space does not shrink, and for the first few minutes. */
    public double hoursLeft() {
        double rate = bytesPerHour;
        return freeBytes <= 0 ? 0 : rate > 0 ? freeBytes / rate : Double.POSITIVE_INFINITY;
    }

    private void endPeriod() {
        peaks.add(peak);
        if (peaks.size() > MOST_PERIODS) {
            peaks.remove();
        }
        if (peaks.size() >= FEWEST_PERIODS) {
            bytesPerHour = (peaks.getFirst() - peaks.getLast()) * PERIODS_PER_HOUR / (peaks.size() - 1);
        }
    }
}
