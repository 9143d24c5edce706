package ringwatch.cluster;

import java.util.List;
import ringwatch.loop.Loop;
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

    /** A task that only notes how long it waited for a loop. */
    private static final class Probe {
        private final Loop loop;
        private long sentNanos;
        private volatile long waitedNanos;
        private volatile boolean isWaiting;

        Probe(Loop loop) {
            this.loop = loop;
        }

        /** How long the last has waited. If it has run, the next is sent. */
        long read(long nowNanos) {
            if (isWaiting) {
                return nowNanos - sentNanos;
            }
            long last = waitedNanos;
            sentNanos = nowNanos;
            isWaiting = true;
            loop.execute(() -> {
                waitedNanos = loop.nowNanos() - nowNanos;
                isWaiting = false;
            });
            return last;
        }
    }

    private final List<Probe> probes;
    private long updatedNanos;
    private double smoothNanos;

    Strain(List<Loop> checkLoops, long nowNanos) {
        probes = checkLoops.stream().map(Probe::new).toList();
        updatedNanos = nowNanos;
    }

    /** The share of one node's questions that should go to another copy instead. */
    static double shareToSpare(long ownNanos, long othersNanos) {
        return Math.max(0.0, (double) (ownNanos - othersNanos - WORTHLESS_NANOS) / (double) (ownNanos + DAMPING_NANOS));
    }

    /** On the front loop. A question waits for the writer too. */
    long update(long nowNanos, long writerLagNanos) {
        long lately = probes.stream().mapToLong(probe -> probe.read(nowNanos)).sum() / probes.size() + writerLagNanos;
        double weight = Math.min(1.0, (double) (nowNanos - updatedNanos) / (double) MEMORY_NANOS);
        smoothNanos += weight * ((double) Math.min(lately, LONGEST_WAIT_NANOS) - smoothNanos);
        updatedNanos = nowNanos;
        return (long) smoothNanos;
    }
}
