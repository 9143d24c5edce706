package ringwatch.pipeline.ingest;

import com.netflix.concurrency.limits.Limit;
import com.netflix.concurrency.limits.limit.Gradient2Limit;

/**
 * How many transfers this node may have in flight, as the library's gradient limiter says. It gets one sample a period, of the whole
 * cluster, and so reads no clock. Owned by the front loop.
 */
final class ConcurrencyLimit {
    private final ClusterLoad cluster;
    private final LatencyTarget target;
    private final Limit limit = Gradient2Limit.newBuilder()
            .initialLimit(50)
            .minLimit(4)
            .maxConcurrency(100_000)
            .build();
    private int mostUsed;

    ConcurrencyLimit(ClusterLoad cluster, LatencyTarget target) {
        this.cluster = cluster;
        this.target = target;
    }

    int size() {
        return limit.getLimit();
    }

    int withoutFloor() {
        return size();
    }

    void onUsed(int inFlight) {
        mostUsed = Math.max(mostUsed, inFlight);
    }

    /** The library has no way to start anew. */
    void onCrowd() {}

    /** Nor a slow start. */
    void onAnswer(int inFlight, long latencyNanos) {}

    void endPeriod(int inFlight, boolean isShedding, boolean hasBulk) {
        if (cluster.hasAnswers()) {
            target.endPeriod(false, hasBulk, 0);
            limit.onSample(0, cluster.latencyNanos(), mostUsed, cluster.lateShare() > 0);
        }
        mostUsed = inFlight;
    }
}
