package ringwatch.pipeline.ingest;

import java.util.Arrays;
import ringwatch.base.loop.Nanos;
import ringwatch.pipeline.check.Timeline;

/** How long answers have lately taken. The figures are 0 with no answers, and stop at 160 ms. Owned by the front loop. */
final class AnswerTimes {
    private static final long BUCKET_NANOS = Nanos.millis(4);
    private static final int BUCKETS = 40;

    /** Of so many answers, so many took longer than a check may. Nine in ten were faster than {@code slowNanos}. */
    record Summary(int count, int late, long slowNanos) {}

    private final double[] counts = new double[BUCKETS];
    private double total;

    void add(long tookNanos) {
        counts[Math.clamp(tookNanos / BUCKET_NANOS, 0, BUCKETS - 1)]++;
        total++;
    }

    Summary summary() {
        double late = Arrays.stream(counts, (int) (Timeline.BUDGET_NANOS / BUCKET_NANOS) + 1, BUCKETS)
                .sum();
        return new Summary((int) total, (int) late, quantileNanos(0.9));
    }

    /** Once a period. */
    void fade() {
        total /= 4;
        for (int i = 0; i < BUCKETS; i++) {
            counts[i] /= 4;
        }
    }

    long quantileNanos(double share) {
        int buckets = 0;
        for (double faster = 0; total >= 1 && buckets < BUCKETS && faster < share * total; buckets++) {
            faster += counts[buckets];
        }
        return buckets * BUCKET_NANOS;
    }
}
