package ringwatch.cluster.reads;

import ringwatch.base.loop.Nanos;

/** How long one courier's messages usually take, to all copies together. Its patience follows that. Owned by its router's loop. */
final class Timings {
    /** A pause says little about the next round trip. */
    static final long LONGEST_TRIP_NANOS = Nanos.millis(150);

    /** A timing's weight grows with the time since the last one, until after this long it replaces all before it. */
    private static final long MEMORY_NANOS = Nanos.seconds(1);

    /** Smoothed as TCP does it (RFC 6298), with the deviation upwards. */
    private static final class Trip {
        double meanNanos;
        double deviationNanos;
        long timedNanos;
        boolean isTimed;

        void add(long nanos, long now) {
            double error = (double) Math.min(nanos, LONGEST_TRIP_NANOS) - meanNanos;
            double weight = isTimed ? Math.clamp((double) (now - timedNanos) / MEMORY_NANOS, 1.0 / 8, 1) : 1;
            meanNanos += weight * error;
            deviationNanos += isTimed ? Math.max(weight, 1.0 / 4) * (2 * Math.max(error, 0) - deviationNanos) : 0;
            timedNanos = now;
            isTimed = true;
        }

        long nanos() {
            return (long) (meanNanos + deviationNanos);
        }
    }

    private final Trip whole = new Trip();
    private final Trip held = new Trip();

    /** Of the whole trip, so much was a wait for packets. */
    void onReply(long tripNanos, long heldNanos, long now) {
        whole.add(tripNanos, now);
        held.add(heldNanos, now);
    }

    /** The whole trip, or 0 at first. */
    long usualNanos() {
        return whole.nanos();
    }

    /** The part of that which is a wait for packets. */
    long usuallyHeldNanos() {
        return held.nanos();
    }
}
