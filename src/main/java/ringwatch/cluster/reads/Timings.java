package ringwatch.cluster.reads;

import java.util.ArrayList;
import java.util.List;
import ringwatch.base.loop.Nanos;

/**
 * The round trips that one asker has seen, and the copy that they tell it to ask. A share of the messages for a slow home
 * copy goes to the other two. It moves in small steps, so that all askers together do not swamp the copy that was quickest.
 * Copies are compared without the time that messages waited for their packets. Otherwise every idle link would look quicker than
 * home, until it was as busy. Owned by its router's loop.
 */
final class Timings {
    /** A home copy is slow beyond this factor and the next margin. Asking elsewhere costs packets. */
    private static final double SLOWER = 1.3;

    private static final long MARGIN_NANOS = Nanos.millis(3);

    /** The share goes from none to all in no less than this time, and in no fewer than the next number of messages. */
    private static final long SWING_NANOS = Nanos.millis(400);

    private static final int SWING_MESSAGES = 8;

    /** A copy that has not been timed for this long is pinged, so that no question is risked on finding out. */
    private static final long STALE_NANOS = Nanos.millis(400);

    /** The same while home gives no cause to leave. Each ping and its answer take a packet, on a link that is otherwise idle. */
    private static final long STALE_AT_EASE_NANOS = Nanos.seconds(3);

    /** A timing's weight grows with the time since the last one, until after this long it replaces all before it. */
    private static final long MEMORY_NANOS = Nanos.seconds(1);

    /** A pause says little about the next round trip. */
    private static final long LONGEST_TRIP_NANOS = Nanos.millis(150);

    /** One in so many of the messages that leave home goes to the slower of the other two. */
    private static final int SECOND_BEST_EVERY = 4;

    /** Smoothed as TCP does it (RFC 6298). The deviation upwards counts too, since a starved node is slow only now and then. */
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

        double nanos() {
            return isTimed ? meanNanos + deviationNanos : LONGEST_TRIP_NANOS;
        }
    }

    private static final class Node {
        final Trip trip = new Trip();
        double awayShare;
        double awayOwed;
        long steppedNanos;
        int sentAway;
    }

    private final List<Node> nodes = new ArrayList<>();
    private final Trip overall = new Trip();
    private final Trip whole = new Trip();
    private final Trip held = new Trip();

    /** Of the whole trip, so much was a wait for packets. */
    void onReply(int node, long tripNanos, long heldNanos, long now) {
        long netNanos = Math.max(0, tripNanos - heldNanos);
        node(node).trip.add(netNanos, now);
        overall.add(netNanos, now);
        whole.add(tripNanos, now);
        held.add(heldNanos, now);
    }

    /** The whole trip to all copies together, or 0 at first. */
    long usualNanos() {
        return whole.isTimed ? (long) whole.nanos() : 0;
    }

    /** The part of that which is a wait for packets. */
    long usuallyHeldNanos() {
        return held.isTimed ? (long) held.nanos() : 0;
    }

    double tripNanos(int node) {
        return node(node).trip.nanos();
    }

    boolean isStale(int node, int home, long now) {
        var trip = node(node).trip;
        boolean isAtEase = node(home).awayShare == 0 && tripNanos(home) <= SLOWER * overall.nanos() + MARGIN_NANOS;
        return !trip.isTimed || now - trip.timedNanos >= (isAtEase ? STALE_AT_EASE_NANOS : STALE_NANOS);
    }

    /** The copy for one more message. With only one other copy to choose, name it twice. */
    int choose(int home, int one, int other, long now) {
        int best = tripNanos(other) < tripNanos(one) ? other : one;
        int secondBest = one + other - best;
        var at = node(home);
        double step = Math.clamp((double) (now - at.steppedNanos) / SWING_NANOS, 0, 1.0 / SWING_MESSAGES);
        at.steppedNanos = now;
        at.awayShare = Math.clamp(at.awayShare + (isSlower(home, best) ? step : -step / 2), 0, 1);
        at.awayOwed += at.awayShare;
        if (at.awayOwed < 1) {
            return home;
        }
        at.awayOwed--;
        return ++at.sentAway % SECOND_BEST_EVERY == 0 && !isSlower(secondBest, best) ? secondBest : best;
    }

    private boolean isSlower(int node, int than) {
        return tripNanos(node) > SLOWER * tripNanos(than) + MARGIN_NANOS;
    }

    private Node node(int id) {
        while (nodes.size() <= id) {
            nodes.add(new Node());
        }
        return nodes.get(id);
    }
}
