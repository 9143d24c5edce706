package ringwatch.tools.oracle;

import static ringwatch.base.model.Rules.MAX_LEGS;
import static ringwatch.base.model.Rules.MIN_RING_LEGS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.model.Rules;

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

    /** Short rings first: where hubs make the long search costly, they also tend to make a short ring. */
    boolean exist() {
        return IntStream.rangeClosed(MIN_RING_LEGS, MAX_LEGS).anyMatch(this::existWithin);
    }

    private boolean existWithin(int mostLegs) {
        var onwards = new Distances(true, mostLegs);
        var backwards = new Distances(false, mostLegs);
        while (!onwards.isComplete() || !backwards.isComplete()) {
            if (backwards.isComplete() || (!onwards.isComplete() && onwards.cost <= backwards.cost)) {
                onwards.deepen(backwards);
            } else {
                backwards.deepen(onwards);
            }
        }
        return closes(List.of(subject), onwards, backwards);
    }

    /** All accounts of a strong ring but one are quiet, so it is two walks from the subject through quiet accounts, which meet. */
    boolean existStrong(Strength strength) {
        return existStrong(strength, strength::isBusyBetween)
                || (strength.isLarge() && existStrong(strength, strength::isCrowdedBetween));
    }

    private boolean existStrong(Strength strength, BiPredicate<Leg, Leg> test) {
        var known = new HashMap<List<Leg>, Boolean>();
        BiPredicate<Leg, Leg> isLoaded = (in, out) -> known.computeIfAbsent(List.of(in, out), _ -> test.test(in, out));
        return IntStream.rangeClosed(MIN_RING_LEGS, MAX_LEGS).anyMatch(mostLegs -> {
            var backwards = quietWalks(List.of(subject), false, mostLegs, isLoaded)
                    .collect(Collectors.groupingBy(walk -> walk.getLast().payer));
            return quietWalks(List.of(subject), true, mostLegs, isLoaded)
                    .anyMatch(walk -> backwards.getOrDefault(walk.getLast().payee, List.of()).stream()
                            .filter(back -> walk.size() + back.size() - 1 == mostLegs)
                            .map(back -> inTimeOrder(
                                    Stream.concat(walk.stream(), back.stream().skip(1))))
                            .anyMatch(legs -> isRing(legs) && strength.isStrongRing(legs)));
        });
    }

    private Stream<List<Leg>> quietWalks(
            List<Leg> walk, boolean onwards, int mostLegs, BiPredicate<Leg, Leg> isLoaded) {
        var end = walk.getLast();
        var longer = beside(List.of(end), onwards).stream()
                .filter(next -> walk.size() < mostLegs && adjoin(end, next, onwards) && isNewTo(walk, next))
                .filter(next -> !(onwards ? isLoaded.test(end, next) : isLoaded.test(next, end)))
                .map(next -> Stream.concat(walk.stream(), Stream.of(next)).toList());
        return Stream.concat(Stream.of(walk), longer.flatMap(legs -> quietWalks(legs, onwards, mostLegs, isLoaded)));
    }

    private static List<Leg> inTimeOrder(Stream<Leg> legs) {
        return legs.sorted(Comparator.comparingLong(leg -> leg.time)).toList();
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

    /** Tries every way to lengthen the walk, at the end where there are fewer. */
    private boolean closes(List<Leg> walk, Distances onwards, Distances backwards) {
        if (walk.getLast().payee.equals(walk.getFirst().payer)) {
            return isRing(inTimeOrder(walk.stream()));
        }
        var after = continuations(walk, backwards);
        var before = continuations(walk.reversed(), onwards);
        var longer = after.size() <= before.size()
                ? after.stream().map(leg -> Stream.concat(walk.stream(), Stream.of(leg)))
                : before.stream().map(leg -> Stream.concat(Stream.of(leg), walk.stream()));
        return longer.anyMatch(legs -> closes(legs.toList(), onwards, backwards));
    }

    /** The legs that can come next on a walk that runs against the direction in which the distances were counted. */
    private List<Leg> continuations(List<Leg> walk, Distances home) {
        int steps = walk.size() - walk.indexOf(subject);
        return beside(List.of(walk.getLast()), !home.onwards).stream()
                .filter(next -> walk.size() < home.mostLegs && steps + home.atLeast(next) <= home.mostLegs)
                .filter(next -> adjoin(walk.getLast(), next, !home.onwards) && isNewTo(walk, next))
                .toList();
    }

    private static boolean isNewTo(List<Leg> walk, Leg next) {
        return walk.stream().noneMatch(leg -> leg.payer.equals(next.payer) || leg.payee.equals(next.payee));
    }

    /** At least the legs that can stand directly after, or before, one of these. They all lead to one account. */
    private List<Leg> beside(List<Leg> legs, boolean onwards) {
        return (onwards ? legs.getFirst().payee.paid : legs.getFirst().payer.received)
                .between(
                        legs.stream()
                                .mapToLong(leg -> least(leg, onwards))
                                .min()
                                .orElseThrow(),
                        legs.stream().mapToLong(leg -> most(leg, onwards)).max().orElseThrow());
    }

    private long least(Leg leg, boolean onwards) {
        if (onwards) {
            return leg.amount * 4 / 5;
        }
        return leg.time > subject.time ? leg.amount : subject.amount / MOST_GROWTH;
    }

    private long most(Leg leg, boolean onwards) {
        if (onwards) {
            return leg.time < subject.time ? leg.amount : subject.amount * MOST_GROWTH;
        }
        return leg.amount * 5 / 4;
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
        return subject.sees(leg)
                && (leg.equals(subject) || (apart && (isEarlier(leg) || isLater(leg))))
                && Math.abs(leg.time - subject.time) <= rules.ringWindowMicros()
                && !(rules.ringSkipsExempt() && leg.payer.isExempt(subject.position));
    }

    /** The fewest steps from the subject to each leg, in one direction, without asking that accounts be distinct. */
    private final class Distances {
        final boolean onwards;
        final int mostLegs;
        private final Map<Leg, Integer> steps = new HashMap<>();

        /** The legs at the greatest depth, by the account that they lead to. */
        private Map<Account, LegsByAmount> frontier = new HashMap<>();

        private int depth;

        /** How many legs the next level has to look at. */
        long cost;

        Distances(boolean onwards, int mostLegs) {
            this.mostLegs = mostLegs;
            this.onwards = onwards;
            steps.put(subject, 0);
            advanceTo(List.of(subject));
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
            for (var arrivals : frontier.values()) {
                for (var next : beside(arrivals.all(), onwards)) {
                    if (isUsable(next)
                            && depth + other.atLeast(next) <= mostLegs
                            && !steps.containsKey(next)
                            && arrivals.between(least(next, !onwards), most(next, !onwards)).stream()
                                    .anyMatch(leg -> adjoin(leg, next, onwards))) {
                        steps.put(next, depth);
                        reached.add(next);
                    }
                }
            }
            advanceTo(reached);
        }

        private void advanceTo(List<Leg> reached) {
            frontier = new HashMap<>();
            for (var leg : reached) {
                frontier.computeIfAbsent(onwards ? leg.payee : leg.payer, _ -> new LegsByAmount())
                        .add(leg);
            }
            cost = frontier.values().stream()
                    .mapToLong(legs -> beside(legs.all(), onwards).size())
                    .sum();
        }
    }
}
