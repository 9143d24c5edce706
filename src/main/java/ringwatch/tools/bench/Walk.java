package ringwatch.tools.bench;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import ringwatch.tools.generate.Leg;

/**
 * Gathers, in one direction and one step for each pass over the workload, at least the legs that could share a ring
 * with a subject. It decides nothing: the oracle does, on what was gathered. Any thread may offer a leg.
 *
 * <p>The backward walk is the forward one with the order of times and amounts turned round.
 */
final class Walk {
    /** The bounds on a next leg at one account, merged over all the legs that led there. */
    record Opening(Walk walk, long account, long nearestTime, long leastAmount, long mostAmount, boolean seamAhead) {
        private Opening merge(Opening other) {
            return new Opening(
                    walk,
                    account,
                    walk.isBeyond(nearestTime, other.nearestTime) ? other.nearestTime : nearestTime,
                    Math.min(leastAmount, other.leastAmount),
                    Math.max(mostAmount, other.mostAmount),
                    seamAhead || other.seamAhead);
        }

        void offer(long serial, Leg leg) {
            if (!walk.tooWide && walk.mayJoin(leg) && (follows(leg) || (seamAhead && walk.isPastSeam(leg)))) {
                walk.take(serial, leg);
            }
        }

        private boolean follows(Leg leg) {
            return walk.isBeyond(leg.timeMicros(), nearestTime)
                    && leg.amountMinor() >= leastAmount
                    && leg.amountMinor() <= mostAmount;
        }
    }

    /** A walk that would gather more stops. */
    private static final int MAX_LEGS = 50_000;

    /** Seven steps of 80 percent leave more than a fifth. */
    private static final int MOST_GROWTH = 5;

    final boolean forward;

    private final Leg subject;
    private final LongLinkedOpenHashSet serials = new LongLinkedOpenHashSet();
    private final Map<Long, Opening> next = new Long2ObjectOpenHashMap<>();
    private volatile boolean tooWide;

    Walk(Leg subject, boolean forward) {
        this.subject = subject;
        this.forward = forward;
        open(subject);
    }

    /** Where the next pass has to look. */
    synchronized List<Opening> takeOpenings() {
        var openings = tooWide ? List.<Opening>of() : new ArrayList<>(next.values());
        next.clear();
        return openings;
    }

    boolean isTooWide() {
        return tooWide;
    }

    /** The nearest first. */
    synchronized long[] serials() {
        return serials.toLongArray();
    }

    private synchronized void take(long serial, Leg leg) {
        if (serials.add(serial)) {
            tooWide = serials.size() >= MAX_LEGS;
            if (end(leg) != subject.payer() && end(leg) != subject.payee()) {
                open(leg);
            }
        }
    }

    private void open(Leg leg) {
        long amount = leg.amountMinor();
        var opening = new Opening(
                this,
                end(leg),
                leg.timeMicros(),
                forward ? amount * 4 / 5 : amount,
                forward ? amount : amount * 5 / 4,
                !isPastSeam(leg));
        next.merge(opening.account, opening, Opening::merge);
    }

    /** In a ring, earlier legs are no smaller than the subject, and later ones no larger. */
    private boolean mayJoin(Leg leg) {
        long amount = subject.amountMinor();
        return leg.timeMicros() < subject.timeMicros()
                ? leg.amountMinor() >= amount && leg.amountMinor() <= amount * MOST_GROWTH
                : leg.amountMinor() <= amount && leg.amountMinor() >= amount / MOST_GROWTH;
    }

    /** A ring has one seam, from its last leg to its first, where time jumps back. */
    private boolean isPastSeam(Leg leg) {
        return isBeyond(subject.timeMicros(), leg.timeMicros());
    }

    private boolean isBeyond(long time, long other) {
        return forward ? time > other : time < other;
    }

    private long end(Leg leg) {
        return forward ? leg.payee() : leg.payer();
    }
}
