package ringwatch.cluster.reads;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.function.IntToLongFunction;
import ringwatch.base.loop.Nanos;
import ringwatch.cluster.mesh.PerNode;

/**
 * Which copies get this node's questions. A copy's <i>cost</i> is the round trips that this node has seen, which show distance, plus
 * the copy's own strain, which shows even while nobody asks it.
 *
 * <p>A copy other than home costs a <i>toll</i> too, since asking it takes more packets. Each asker has other tolls. So as a copy
 * gets slower they leave it one by one, and for different copies, and do not all swamp the one that was quickest. An asker moves all
 * its questions for a group together, since even a small share would keep a second link busy.
 *
 * <p>All loops share it without a lock. A timing that is lost in a race does no harm.
 */
final class Routes {
    /** A message waits for a node's threads more than once. */
    private static final int STRAIN_WEIGHT = 2;

    /** A toll is this share of the cost, and between the next two more. */
    private static final double TOLL_SHARE = 0.2;

    private static final long LEAST_TOLL_NANOS = Nanos.millis(2);
    private static final long MOST_TOLL_NANOS = Nanos.millis(8);

    /** On top, while caches are pooled: another copy has few of the blocks, and would push out its own to read them. */
    private static final long POOL_TOLL_NANOS = Nanos.millis(10);

    /** Questions leave home or return only once that has looked better for so long. One slow answer, or a pause, is left to hedges. */
    private static final long SETTLE_NANOS = Nanos.millis(100);

    /** A copy that was absent gets its askers back within this time, one by one. */
    private static final long RETURN_NANOS = Nanos.seconds(2);

    /** A copy that has not been timed for this long is pinged, so that no question is risked on finding out. */
    private static final long STALE_NANOS = Nanos.millis(400);

    /** The same while home gives no cause to leave. Each ping and its answer take a packet, on a link that is otherwise idle. */
    private static final long STALE_AT_EASE_NANOS = Nanos.seconds(3);

    /** A mean is over about so many timings, or over those of the next time if they are fewer. */
    private static final int MOST_TIMINGS = 64;

    private static final long MEMORY_NANOS = Nanos.millis(500);

    private static final class Trips {
        volatile double meanNanos = Timings.LONGEST_TRIP_NANOS;
        volatile long timedNanos;
        volatile int count;

        void add(long nanos, long now) {
            int timings = Math.min(count + 1, MOST_TIMINGS);
            double weight = Math.max(1.0 / timings, Math.min(0.5, (double) (now - timedNanos) / MEMORY_NANOS));
            double mean = meanNanos;
            meanNanos = mean + weight * ((double) Math.min(nanos, Timings.LONGEST_TRIP_NANOS) - mean);
            timedNanos = now;
            count = timings;
        }
    }

    private static final class Copy {
        final Trips trips = new Trips();

        // Whether it has been found silent or not ready, and when last.
        volatile boolean wasAbsent;
        volatile long absentNanos;
    }

    /** Whether a group's home copy was last reckoned worse than another, since when, and whether the questions have followed. */
    private static final class Choice {
        volatile boolean homeIsWorse;
        volatile long turnedNanos;
        volatile boolean hasLeft;
    }

    private final int self;
    private final IntToLongFunction strainNanos;
    private final PerNode<Copy> copies = new PerNode<>(Copy::new);
    private final PerNode<Choice> choices = new PerNode<>(Choice::new);
    private final Trips overall = new Trips();
    private volatile boolean arePooled;

    Routes(int self, IntToLongFunction strainNanos) {
        this.self = self;
        this.strainNanos = strainNanos;
    }

    /** Without the waits for packets. With them, every idle link would look quicker than home, until it was as busy. */
    void onReply(int node, long tripNanos, long now) {
        copies.of(node).trips.add(tripNanos, now);
        if (node != self) {
            overall.add(tripNanos, now);
        }
    }

    void setCachesPooled(boolean pooled) {
        arePooled = pooled;
    }

    void onAbsent(int node, long now) {
        var copy = copies.of(node);
        copy.absentNanos = now;
        copy.wasAbsent = true;
    }

    /** Whether it is too early for this asker to go back to it. */
    boolean isReturning(int node, long now) {
        var copy = copies.of(node);
        return copy.wasAbsent && node != self && (double) (now - copy.absentNanos) < lot(node) * RETURN_NANOS;
    }

    /** This node's own strain delays its questions wherever they go. */
    double costNanos(int node) {
        return copies.of(node).trips.meanNanos
                + (node == self ? 0 : STRAIN_WEIGHT * (double) strainNanos.applyAsLong(node));
    }

    /** With pooled caches this node counts as any other. Or all would turn to themselves just when all are busy, and read far more. */
    double costWithTollNanos(int node) {
        double cost = arePooled && node == self
                ? Math.max(costNanos(self), overall.meanNanos) + STRAIN_WEIGHT * (double) strainNanos.applyAsLong(self)
                : costNanos(node);
        double tollNanos = LEAST_TOLL_NANOS + lot(node) * (MOST_TOLL_NANOS - LEAST_TOLL_NANOS);
        return (1 + TOLL_SHARE) * cost + tollNanos + (arePooled ? POOL_TOLL_NANOS : 0);
    }

    /** Whether one more message for a group goes to the other copy. */
    boolean leaves(int group, int home, int other, long now) {
        var choice = choices.of(group);
        boolean isWorse = copies.of(home).trips.count > 0 && costNanos(home) > costWithTollNanos(other);
        if (isWorse != choice.homeIsWorse) {
            choice.turnedNanos = now;
            choice.homeIsWorse = isWorse;
        } else if (isWorse != choice.hasLeft && now - choice.turnedNanos >= SETTLE_NANOS) {
            choice.hasLeft = isWorse;
        }
        return choice.hasLeft;
    }

    /** How much longer than the usual round trip one to this node takes, or 0 if that is not known. */
    long distanceNanos(int node) {
        var trips = copies.of(node).trips;
        return trips.count > 0 ? (long) Math.max(0, trips.meanNanos - overall.meanNanos) : 0;
    }

    boolean isStale(int node, int home, long now) {
        var trips = copies.of(node).trips;
        long ageNanos = now - trips.timedNanos;
        return trips.count == 0
                || ageNanos >= STALE_AT_EASE_NANOS
                || (ageNanos >= STALE_NANOS && (node == home || distanceNanos(home) > LEAST_TOLL_NANOS));
    }

    /** From 0 up to 1, and always the same for this asker and that node. */
    private double lot(int node) {
        return (double) (HashCommon.murmurHash3((long) self << Integer.SIZE | node) >>> 11) * 0x1p-53;
    }
}
