package ringwatch.pipeline.ingest;

import ringwatch.base.loop.Nanos;

/** How long answers have lately taken. The figures are 0 with no answers, and stop at 160 ms. Owned by the front loop. */
final class AnswerTimes {
    private static final long BUCKET_NANOS = Nanos.millis(4);
    private static final int BUCKETS = 40;

    private final double[] counts = new double[BUCKETS];
    private double total;

    void add(long tookNanos) {
        counts[Math.clamp(tookNanos / BUCKET_NANOS, 0, BUCKETS - 1)]++;
        total++;
    }

    long fastNanos() {
        return quantileNanos(0.1);
    }

    long slowNanos() {
        return quantileNanos(0.97);
    }

    /** Once a period. */
    void fade() {
        total /= 2;
        for (int i = 0; i < BUCKETS; i++) {
            counts[i] /= 2;
        }
    }

    private long quantileNanos(double share) {
        int buckets = 0;
        for (double faster = 0; total >= 1 && buckets < BUCKETS && faster < share * total; buckets++) {
            faster += counts[buckets];
        }
        return buckets * BUCKET_NANOS;
    }
}
