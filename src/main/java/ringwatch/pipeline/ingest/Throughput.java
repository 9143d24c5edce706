package ringwatch.pipeline.ingest;

import java.util.Arrays;

/** How many transfers are decided in time in a period. Owned by the front loop. */
final class Throughput {
    /** A rate has lasted if it is seen again after so many periods, which a wave is not. */
    private static final int LASTING_PERIODS = 10;

    /** The highest rate begins to fade only after so many, since a pause hides it for that long. */
    private static final int HELD_PERIODS = 2 * LASTING_PERIODS;

    private static final double RISE = 1.15;

    private final double peakKept;
    private final double[] earlier = new double[LASTING_PERIODS];
    private final double[] lastFew = new double[LASTING_PERIODS / 2];
    private int oldest;
    private int periodsSincePeak;
    private double lately;
    private double peak;
    private boolean isRising;

    /** The highest rate is remembered for about so long. */
    Throughput(long memoryNanos) {
        peakKept = 1 - (double) Admission.PERIOD_NANOS / (double) memoryNanos;
    }

    void endPeriod(double inTime) {
        isRising = inTime > RISE * Math.max(lately, peak);
        lately += (inTime - lately) / 3;
        lastFew[oldest % lastFew.length] = inTime;
        double rate = Arrays.stream(lastFew).average().orElseThrow();
        double lasting = Math.min(rate, earlier[oldest]);
        periodsSincePeak = lasting >= peak ? 0 : Math.min(periodsSincePeak + 1, HELD_PERIODS);
        peak = Math.max(lasting, periodsSincePeak < HELD_PERIODS ? peak : peakKept * peak);
        earlier[oldest] = rate;
        oldest = (oldest + 1) % LASTING_PERIODS;
    }

    /** How many the highest lasting rate of the last seconds decides in this time. */
    double in(long nanos) {
        return peak * (double) nanos / Admission.PERIOD_NANOS;
    }

    /** The same, or by the present rate if that is higher. */
    double atBestIn(long nanos) {
        return Math.max(peak, lately) * (double) nanos / Admission.PERIOD_NANOS;
    }

    /** In a period. */
    double lately() {
        return lately;
    }

    /** Whether the last period was clearly the best so far. */
    boolean isRising() {
        return isRising;
    }

    /** The present rate as a share of that one. */
    double speed() {
        return lately >= peak ? 1 : lately / peak;
    }
}
