package ringwatch.pipeline.ingest;

import ringwatch.base.loop.Nanos;

/**
 * A bound on the transfers in flight, steered by their latency as in TCP Vegas. A bound on the rate would not yield when the machines
 * slow down. Owned by the front loop.
 */
final class ConcurrencyLimit {
    /** A step shows in the latency only after three periods or so. With less damping than that, the size would swing. */
    private static final long DAMPING_NANOS = Nanos.millis(250);

    /** While answers are quick it grows to this multiple of what is used, so that bursts and short pauses do not meet it. */
    private static final double HEADROOM = 2;

    /** When answers are slow, what is not used goes sooner. */
    private static final double UNUSED_CUT = 0.8;

    /** Otherwise it halves in half a minute, since it says less and less about the cluster. */
    private static final double UNUSED_DECAY = 0.999;

    private final int trusted;
    private double size;
    private int mostUsed;
    private double cap = Double.MAX_VALUE;

    /** So many are taken to be harmless before any answer shows it. */
    ConcurrencyLimit(int trusted) {
        this.trusted = trusted;
        this.size = trusted;
    }

    int size() {
        return (int) size;
    }

    void resize(double newSize) {
        size = newSize;
    }

    void onUsed(int inFlight) {
        mostUsed = Math.max(mostUsed, inFlight);
    }

    /** Slow start: an answer came so soon with so many in flight. If that leaves room for more, the size doubles with each round trip. */
    void onQuickAnswer(int inFlight, long latencyNanos, long targetNanos) {
        size += size < Math.min(cap, safeSize(inFlight, latencyNanos, targetNanos)) ? 1 : 0;
    }

    /**
     * Once a period in which there were answers. The half transfer that it gains beside the factor evens out the limits of nodes that
     * share a queue.
     */
    void steer(long latencyNanos, long targetNanos, double lateShare) {
        double factor = (double) (DAMPING_NANOS + targetNanos) / (double) (DAMPING_NANOS + latencyNanos);
        if (factor < 1) {
            size = Math.min(size * factor * (1 - lateShare / 4) + 0.5, Math.max(mostUsed + 1, UNUSED_CUT * size));
        } else if (size < Math.max(trusted, safeSize(mostUsed, latencyNanos, targetNanos) + 1)) {
            size = size * factor + 0.5;
        }
    }

    /**
     * @param floor a backlog keeps answers slow however small the limit is, so it is cut no further than this
     * @param mostUnused what one wave has shown does not stay open for the next
     * @param most for the next period, unless the floor is higher
     */
    void endPeriod(int inFlight, double floor, double mostUnused, double most) {
        double kept = Math.min(
                Math.max(Math.min(size, trusted), size * UNUSED_DECAY), Math.max(mostUnused, HEADROOM * mostUsed));
        cap = most;
        size = Math.max(floor, Math.min(cap, kept));
        mostUsed = inFlight;
    }

    /** At worst the latency grows in proportion. */
    private static double safeSize(int inFlight, long latencyNanos, long targetNanos) {
        return inFlight * Math.min(HEADROOM, (double) targetNanos / (double) (latencyNanos + 1));
    }
}
