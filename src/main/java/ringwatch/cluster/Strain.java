package ringwatch.cluster;

import java.util.concurrent.atomic.LongAdder;
import ringwatch.loop.Nanos;

/**
 * How long work has lately waited on this node, and what other nodes make of that. Machines of one make differ in speed,
 * and some shards are busier than others, so without it the most strained node would set the whole cluster's rate.
 */
final class Strain {
    /** A pause says nothing about the load, so no wait counts for more than this. */
    private static final long LONGEST_WAIT_NANOS = Nanos.millis(15);

    /** Others hear of it only a few times a second, so it moves slowly enough for their answer not to overshoot. */
    private static final long MEMORY_NANOS = Nanos.seconds(1);

    /** Asking outside the zone costs packets, which a difference this small does not repay. */
    private static final long WORTHLESS_NANOS = Nanos.micros(400);

    private static final long DAMPING_NANOS = Nanos.millis(1);

    private final LongAdder waitedNanos = new LongAdder();
    private final LongAdder waits = new LongAdder();
    private long updatedNanos;
    private double smoothNanos;

    Strain(long nowNanos) {
        updatedNanos = nowNanos;
    }

    /** The share of one node's questions that should go to another copy instead. */
    static double shareToSpare(long ownNanos, long othersNanos) {
        return Math.max(0.0, (double) (ownNanos - othersNanos - WORTHLESS_NANOS) / (double) (ownNanos + DAMPING_NANOS));
    }

    /** From any thread. */
    void onWaited(long nanos) {
        waitedNanos.add(Math.min(nanos, LONGEST_WAIT_NANOS));
        waits.increment();
    }

    /** On the front loop. A question waits for the writer too. */
    long update(long nowNanos, long writerLagNanos) {
        long lately = waitedNanos.sumThenReset() / Math.max(1, waits.sumThenReset()) + writerLagNanos;
        double weight = Math.min(1.0, (double) (nowNanos - updatedNanos) / (double) MEMORY_NANOS);
        smoothNanos += weight * ((double) Math.min(lately, LONGEST_WAIT_NANOS) - smoothNanos);
        updatedNanos = nowNanos;
        return (long) smoothNanos;
    }
}
