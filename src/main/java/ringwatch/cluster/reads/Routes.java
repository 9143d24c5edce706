package ringwatch.cluster.reads;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntToLongFunction;
import ringwatch.base.loop.Nanos;
import ringwatch.base.loop.Trial;

/**
 * What a message of checks' questions to each node is reckoned to cost this one, in time. That is the round trips that it has
 * seen, which show distance, and the node's own strain, which shows even while nobody asks it.
 *
 * <p>A copy other than home costs a <i>toll</i> too, since asking it takes more packets. Each asker has other tolls. So as a copy
 * gets slower they leave it one by one, and for different copies, and all together never swamp the one that was quickest.
 *
 * <p>All loops share it without a lock. A timing that is lost in a race does no harm.
 */
final class Routes {
    /** A copy that has not been timed for this long is pinged, so that no question is risked on finding out. */
    private static final long STALE_NANOS = Nanos.millis(400);

    /** The same while home gives no cause to leave. Each ping and its answer take a packet, on a link that is otherwise idle. */
    private static final long STALE_AT_EASE_NANOS = Nanos.seconds(3);

    /** A pause says little about the next round trip. */
    private static final long LONGEST_TRIP_NANOS = Nanos.millis(150);

    /** A copy that is back gets its askers back within this time, one by one. */
    private static final long RETURN_NANOS = Nanos.seconds(2);

    /** Questions leave home or return only once that has looked better for so long. One slow answer, or a pause, is left to hedges. */
    private static final long SETTLE_NANOS = Nanos.millis(100);

    private static final class Trip {
        volatile double meanNanos = LONGEST_TRIP_NANOS;
        volatile long timedNanos;
        volatile int timings;

        /** Of a home copy: whether it was last reckoned worse than another, since when, and whether questions have followed. */
        volatile boolean isWorse;

        volatile long turnedNanos;
        volatile boolean isLeft;

        /** When the node was last found silent or not ready. */
        volatile long absentNanos;

        volatile boolean wasAbsent;

        void add(long nanos, long now) {
            int count = Math.min(timings + 1, 64);
            double weight = Math.max(1.0 / count, Math.min(0.5, (double) (now - timedNanos) / Trial.nanos("tripMemory", 500)));
            double mean = meanNanos;
            meanNanos = mean + weight * ((double) Math.min(nanos, LONGEST_TRIP_NANOS) - mean);
            timedNanos = now;
            timings = count;
        }
    }

    private final int self;
    private final IntToLongFunction strainNanos;
    private final Map<Integer, Trip> trips = new ConcurrentHashMap<>();
    private final Trip overall = new Trip();

    Routes(int self, IntToLongFunction strainNanos) {
        this.self = self;
        this.strainNanos = strainNanos;
    }

    /** Without the waits for packets. With them, every idle link would look quicker than home, until it was as busy. */
    void onReply(int node, long tripNanos, long now) {
        trip(node).add(tripNanos, now);
        overall.add(tripNanos, now);
    }

    void onAbsent(int node, long now) {
        var trip = trip(node);
        trip.absentNanos = now;
        trip.wasAbsent = true;
    }

    /** Whether it is too early for this asker to go back to it. */
    boolean isReturning(int node, long now) {
        var trip = trip(node);
        return trip.wasAbsent && node != self && (double) (now - trip.absentNanos) < chance(node) * RETURN_NANOS;
    }

    /** This node's own strain delays its questions wherever they go. */
    double costNanos(int node) {
        return trip(node).meanNanos + (node == self ? 0 : Trial.of("hops", 2) * strainNanos.applyAsLong(node));
    }

    /** With the toll, for an ordinary message to a copy other than home. It stays the same, so that they share their packets. */
    double awayNanos(int node) {
        return Trial.of("slower", 1.2) * costNanos(node) + Trial.nanos("toll", 2) + chance(node) * Trial.nanos("tolls", 6);
    }

    /** Whether one more message goes to the other copy. */
    boolean leaves(int home, int other, long now) {
        var trip = trip(home);
        boolean isWorse = trip.timings > 0 && costNanos(home) > awayNanos(other);
        if (isWorse != trip.isWorse) {
            trip.turnedNanos = now;
            trip.isWorse = isWorse;
        } else if (isWorse != trip.isLeft && now - trip.turnedNanos >= SETTLE_NANOS) {
            trip.isLeft = isWorse;
        }
        return trip.isLeft;
    }

    /** How much longer than the usual round trip one to this node takes, or 0 if that is not known. */
    long distanceNanos(int node) {
        var trip = trip(node);
        return trip.timings > 0 ? (long) Math.max(0, trip.meanNanos - overall.meanNanos) : 0;
    }

    boolean isStale(int node, int home, long now) {
        var trip = trip(node);
        long ageNanos = now - trip.timedNanos;
        return trip.timings == 0
                || ageNanos >= STALE_AT_EASE_NANOS
                || (ageNanos >= STALE_NANOS && (node == home || distanceNanos(home) > Trial.nanos("toll", 2)));
    }

    /** From 0 up to 1, and always the same for the same arguments. */
    private double chance(int node) {
        return (double) (HashCommon.murmurHash3((long) self << Integer.SIZE | node) >>> 11) * 0x1p-53;
    }

    private Trip trip(int node) {
        var trip = trips.get(node);
        return trip != null ? trip : trips.computeIfAbsent(node, _ -> new Trip());
    }
}
