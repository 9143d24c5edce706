package ringwatch.pipeline.ingest;

import ringwatch.base.loop.Nanos;

/**
 * Excuses the queue that a stall leaves at this node: it is no sign of an overload, and is not shed. That is as many transfers as the
 * cluster would have decided meanwhile, so a flood that meets a stall gains little. Owned by the front loop.
 */
final class Stalls {
    /** One batch can hold up all answers for so long. What was sent in a stall may also be read so long after it. */
    private static final long GAP_NANOS = Nanos.millis(100);

    /** Rates and the nodes' parts vary. */
    private static final double MARGIN = 1.4;

    /** While there is a queue, the excuse fades at this share of the best rate. So the queue must drain as fast. */
    private static final double FADING = 0.12;

    private final ClusterLoad cluster;

    // Of the last stall.
    private long endNanos;
    private long lengthNanos;
    private double excused;

    Stalls(ClusterLoad cluster, long nowNanos) {
        this.cluster = cluster;
        endNanos = nowNanos;
    }

    /** Few answers are a stall only if this node's limit is full, or it stood still itself. Else it was the senders that paused. */
    void endPeriod(long elapsedNanos, long nowNanos, boolean isFull) {
        if (cluster.isStalled() && (isFull || elapsedNanos > GAP_NANOS)) {
            lengthNanos = elapsedNanos + (nowNanos - elapsedNanos - endNanos > GAP_NANOS ? 0 : lengthNanos);
            endNanos = nowNanos;
            double lost = cluster.bestIn(Math.min(lengthNanos - GAP_NANOS, Overload.STALL_NANOS));
            excused = Math.max(excused, MARGIN * cluster.partOffered() * lost);
        } else if (nowNanos - endNanos > 2 * GAP_NANOS) {
            double fading = cluster.queued().all() == 0 ? 1 : FADING;
            excused = Math.max(0, excused - fading * cluster.equalPart() * cluster.atMostIn(elapsedNanos));
        }
    }

    boolean cameInOne(Submission submission) {
        return submission.arrivedNanos - endNanos < GAP_NANOS;
    }

    /** How many may be overdue here on its account: its own, and those that they displace. */
    double excused() {
        return excused;
    }
}
