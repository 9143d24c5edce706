package ringwatch.oracle;

import static ringwatch.model.Rules.MAX_LEGS;
import static ringwatch.model.Rules.MIN_RING_LEGS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import ringwatch.model.Rules;

/**
 * The rings through one transfer, the subject.
 *
 * <p>Read from the subject onwards, a ring is a closed walk: some later legs, a jump back in time to its first leg,
 * and earlier legs up to the subject. The search tries every such walk against {@link #isRing}, which is the definition.
 * It skips only a leg from which the subject is too many steps away, as counted by a breadth-first search.
 */
record Rings(Leg subject, Rules rules) {
    /** Seven steps of 80 percent leave more than a fifth. */
    private static final int MOST_GROWTH = 5;

    boolean exist() {
        var onwards = new Distances(true);
        var backwards = new Distances(false);
        while (!onwards.isComplete() && !backwards.isComplete()) {
            if (onwards.cost <= backwards.cost) {
                onwards.deepen(backwards);
            } else {
                backwards.deepen(onwards);
            }
        }
        return closes(new ArrayList<>(List.of(subject)), onwards.isComplete() ? onwards : backwards);
    }

    /** Takes legs in time order. */
    boolean isRing(List<Leg> legs) {
        return legs.size() >= MIN_RING_LEGS
                && legs.size() <= MAX_LEGS
                && legs.contains(subject)
                && Leg.runOn(legs, rules.ringWindowMicros())
                && legs.getLast().payee.equals(legs.getFirst().payer)
                && legs.stream().allMatch(this::isUsable);
    }

    /** Walks on against the direction in which the distances were counted. */
    private boolean closes(List<Leg> walk, Distances home) {
        for (var next : beside(walk.getLast(), !home.onwards)) {
            if (!adjoin(walk.getLast(), next, !home.onwards)) {
                continue;
            }
            if (next.equals(subject)) {
                if (isRing(walk.stream()
                        .sorted(Comparator.comparingLong(leg -> leg.time))
                        .toList())) {
                    return true;
                }
            } else if (walk.size() + home.atLeast(next) <= MAX_LEGS && isNewTo(walk, next)) {
                walk.add(next);
                if (closes(walk, home)) {
                    return true;
                }
                walk.removeLast();
            }
        }
        return false;
    }

    private static boolean isNewTo(List<Leg> walk, Leg next) {
        return walk.stream().noneMatch(leg -> leg.payer.equals(next.payer) || leg.payee.equals(next.payee));
    }

    /** At least the legs that can stand directly after or before this one. Only amounts are looked at. */
    private List<Leg> beside(Leg leg, boolean onwards) {
        if (onwards) {
            long most = leg.time < subject.time ? leg.amount : subject.amount * MOST_GROWTH;
            return leg.payee.paid.between(leg.amount * 4 / 5, most);
        }
        long least = leg.time > subject.time ? leg.amount : subject.amount / MOST_GROWTH;
        return leg.payer.received.between(least, leg.amount * 5 / 4);
    }

    private boolean adjoin(Leg leg, Leg next, boolean onwards) {
        return (onwards ? precedes(leg, next) : precedes(next, leg)) && isUsable(next);
    }

    private boolean precedes(Leg one, Leg next) {
        if (isLater(one) || one.equals(subject)) {
            return (isLater(next) && next.follows(one)) || isEarlier(next) || next.equals(subject);
        }
        return (isEarlier(next) || next.equals(subject)) && next.follows(one);
    }

    private boolean isEarlier(Leg leg) {
        return leg.time < subject.time && leg.amount >= subject.amount;
    }

    private boolean isLater(Leg leg) {
        return leg.time > subject.time && leg.amount <= subject.amount;
    }

    /** Whether a leg could share a ring with the subject, going by these two alone. */
    private boolean isUsable(Leg leg) {
        boolean apart = !leg.payer.equals(subject.payer) && !leg.payee.equals(subject.payee);
        return leg.position <= subject.position
                && (leg.equals(subject) || (apart && (isEarlier(leg) || isLater(leg))))
                && Math.abs(leg.time - subject.time) <= rules.ringWindowMicros()
                && !(rules.ringSkipsExempt() && leg.payer.isExempt(subject.position));
    }

    /** The fewest steps from the subject to each leg, in one direction, without asking that accounts be distinct. */
    private final class Distances {
        final boolean onwards;
        private final Map<Leg, Integer> steps = new HashMap<>();
        private List<Leg> frontier = List.of(subject);
        private int depth;

        /** How many legs the next level has to look at. */
        long cost;

        Distances(boolean onwards) {
            this.onwards = onwards;
            this.cost = beside(subject, onwards).size();
            steps.put(subject, 0);
        }

        boolean isComplete() {
            return frontier.isEmpty();
        }

        /** Never more than the truth for a leg that stands in a ring. */
        int atLeast(Leg leg) {
            return steps.getOrDefault(leg, isComplete() ? MAX_LEGS : depth + 1);
        }

        /** Counts one step further, leaving out legs that the other direction shows to be too far for a ring. */
        void deepen(Distances other) {
            var reached = new ArrayList<Leg>();
            depth++;
            cost = 0;
            for (var leg : frontier) {
                for (var next : beside(leg, onwards)) {
                    if (adjoin(leg, next, onwards)
                            && depth + other.atLeast(next) <= MAX_LEGS
                            && steps.putIfAbsent(next, depth) == null) {
                        reached.add(next);
                        cost += beside(next, onwards).size();
                    }
                }
            }
            frontier = reached;
        }
    }
}
