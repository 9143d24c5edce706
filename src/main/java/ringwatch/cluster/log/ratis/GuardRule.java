package ringwatch.cluster.log.ratis;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import ringwatch.base.config.ClusterConfig;

/**
 * The guard's rule, applied to one round of reports. A member that starts may have forgotten entries that it
 * acknowledged. Each committed one is on two other members, and at most one of those has forgotten it too. So it shows
 * in the reports of all four others, or of any three that count.
 *
 * <p>With three, the silent member may be a leader that still holds a forgotten acknowledgement and needs just one more.
 * So the three must have left its term: they are <em>fenced</em> to a higher one, unless they already follow a leader
 * that has itself reported.
 *
 * <p>Four members also do if each counts or was stopped in order, and their {@link Acquaintance}s agree. A disk that was put back to a
 * planned stop has had a later incarnation, which asked three other members before it passed. Two of those are among the four,
 * and at most one of the two has a bad disk as well. The other tells. With members declared lost it may have asked fewer, but their
 * disks do not come back.
 *
 * <p>Three of any five former members saw their seats begin to move, and at most two disks are bad at once. The third shows the
 * move in its log, or, if it has had a bad disk since, a {@link Landmark} beyond it. So only the newest seats can pass. A member
 * that is declared lost uses up that margin, so then every node must be heard or declared lost.
 *
 * @param others the reports that came, by node
 * @param lost the members whose disks an operator has given up
 * @param fence the term that this round asked the others to move to, or {@link #NO_FENCE}
 */
record GuardRule(GuardReport own, Map<Integer, GuardReport> others, Set<Integer> lost, long fence) {
    static final long NO_FENCE = 0;

    private static final int MAJORITY = ClusterConfig.LOG_SEATS / 2 + 1;

    sealed interface Ruling {}

    /** Take no leader below the term, cast no vote up to it, and help elect nobody whose log ends below the entry. */
    record Floor(long term, Place last) implements Ruling {}

    /** Ask again, moving the others to this term. */
    record Fence(long term) implements Ruling {}

    record Unheard(List<Integer> nodes) implements Ruling {}

    /** More disks are empty than a committed entry is sure to survive. */
    record Emptied(List<Integer> nodes) implements Ruling {}

    /** Some nodes have seen a committed entry that all these seats lack. */
    record Outdated(List<Integer> witnesses, List<Integer> unheard) implements Ruling {}

    /** The cluster's nodes, according to the one that has seen most. */
    List<Seat> everyNode() {
        return reports()
                .map(GuardReport::seen)
                .max(Comparator.comparing(Landmark::place)
                        .thenComparingInt(seen -> seen.nodes().size()))
                .orElseThrow()
                .nodes();
    }

    /** The seats according to the most advanced log. */
    Optional<Seating> seating() {
        return reports()
                .filter(report -> !report.seating().current().isEmpty())
                .max(Comparator.comparing(GuardReport::last)
                        .thenComparingLong(report -> report.seating().index()))
                .map(GuardReport::seating);
    }

    Ruling rule(Seating seating) {
        // What only a node without a seat holds was never committed, and no member could reach such a floor.
        var seated = reports()
                .filter(report -> report.equals(own) || seating.holds(report.node()))
                .toList();
        long term = seated.stream()
                .mapToLong(report -> Math.max(report.term(), report.last().term()))
                .max()
                .orElseThrow();
        var electorates = resumed(seating).isEmpty() ? seating.electorates() : List.<List<Seat>>of();
        for (var seats : electorates) {
            if (!allAnswered(seats) && counting(seats, 0) < MAJORITY) {
                return new Unheard(unheard(seats));
            }
            var emptied = nodes(seats, node -> !lost.contains(node) && lostItsDisk(node));
            if (emptied.size() >= MAJORITY) {
                return new Emptied(emptied);
            }
            if (!allAnswered(seats) && counting(seats, settledTerm(term)) < MAJORITY) {
                return new Fence(term + 1);
            }
            if (restsOnTheOperatorsWord(seats) && !unheard(everyNode()).isEmpty()) {
                return new Unheard(unheard(everyNode()));
            }
        }
        if (!own.founder() && seated.stream().allMatch(GuardReport::isEmpty)) {
            return new Emptied(nodes(seating.current(), this::lostItsDisk));
        }
        var last = seated.stream()
                .map(GuardReport::last)
                .max(Comparator.naturalOrder())
                .orElseThrow();
        var witnesses = reports()
                .filter(report -> last.isBelow(report.seen().place()))
                .map(GuardReport::node)
                .sorted()
                .toList();
        return witnesses.isEmpty() ? new Floor(term, last) : new Outdated(witnesses, unheard(everyNode()));
    }

    /** The members that go on from a planned stop, if this is one of them and no member in reach can have forgotten anything. */
    List<Integer> resumed(Seating seating) {
        var heard = reports().filter(report -> seating.holds(report.node())).toList();
        var starting = heard.stream().filter(report -> !report.counts()).toList();
        boolean isProven = heard.size() > MAJORITY
                && starting.contains(own)
                && heard.stream()
                        .allMatch(report -> report.seating().electorates().equals(List.of(seating.current())))
                && starting.stream().allMatch(member -> allConfirm(heard, member));
        return isProven ? starting.stream().map(GuardReport::node).toList() : List.of();
    }

    /**
     * Whom a member must hear before it gives up a log that the nodes in {@code lacking} cannot mend. With three of those counting,
     * the log goes on without it. Otherwise its guard would wait for the same nodes anyway.
     */
    List<Integer> mayYetMend(Seating seating, Set<Integer> lacking) {
        Predicate<Integer> vouches = node -> lacking.contains(node)
                && others.containsKey(node)
                && others.get(node).counts();
        if (seating.electorates().stream()
                .allMatch(seats -> nodes(seats, vouches).size() >= MAJORITY)) {
            return List.of();
        }
        boolean areSeatsKnown = reports()
                .anyMatch(report -> reports()
                        .noneMatch(other -> report.last().isBelow(other.seen().place())));
        var candidates = new ArrayList<Seat>(areSeatsKnown ? seating.everyone() : List.of());
        if (!areSeatsKnown || !nodes(candidates, lost::contains).isEmpty()) {
            candidates.addAll(everyNode());
        }
        Predicate<Integer> hasNoLog = node -> reports().anyMatch(report -> report.node() == node && report.isEmpty());
        return nodes(
                        candidates,
                        node -> !lacking.contains(node)
                                && !lost.contains(node)
                                && !hasNoLog.test(node)
                                && node != own.node())
                .stream()
                .distinct()
                .sorted()
                .toList();
    }

    /** Whether a member that was not heard may hold a vote which this one has forgotten. */
    boolean mayMissACandidate(Seating seating) {
        return !unheard(seating.everyone()).isEmpty() && resumed(seating).isEmpty();
    }

    private static boolean allConfirm(List<GuardReport> heard, GuardReport member) {
        return heard.stream()
                .filter(other -> other.node() != member.node())
                .allMatch(other -> other.acquaintance().confirms(member.node(), member.acquaintance()));
    }

    private boolean restsOnTheOperatorsWord(List<Seat> seats) {
        return counting(seats, 0) < MAJORITY && !seats.stream().map(Seat::node).allMatch(this::answered);
    }

    private List<Integer> unheard(List<Seat> among) {
        return nodes(among, node -> !answered(node) && !lost.contains(node));
    }

    /** A term in which the silent members cannot have led before this start. */
    private long settledTerm(long highest) {
        if (others.values().stream().anyMatch(report -> report.leads() && report.term() == highest)) {
            return highest;
        }
        return fence == NO_FENCE ? Long.MAX_VALUE : fence;
    }

    private boolean allAnswered(List<Seat> seats) {
        return nodes(seats, this::answered).size() >= MAJORITY && unheard(seats).isEmpty();
    }

    private long counting(List<Seat> seats, long fromTerm) {
        return others.values().stream()
                .filter(report -> report.counts() && report.term() >= fromTerm && Seat.among(seats, report.node()))
                .count();
    }

    private boolean answered(int node) {
        return node == own.node() || others.containsKey(node);
    }

    private boolean lostItsDisk(int node) {
        return reports().anyMatch(report -> report.node() == node && report.lostItsDisk());
    }

    private Stream<GuardReport> reports() {
        return Stream.concat(Stream.of(own), others.values().stream());
    }

    private static List<Integer> nodes(List<Seat> seats, Predicate<Integer> which) {
        return seats.stream().map(Seat::node).filter(which).toList();
    }
}
