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
 * The guard's rule, applied to one round of reports. A member that starts may have forgotten entries that it acknowledged, and at
 * most two have at once. A committed entry is on a majority of the seats. So it shows in the reports unless the silent members, with
 * two of those that do not count yet, could be that majority. Of five seats that takes all five, or three that count. Of six it takes
 * any five, or three that count. Of four it takes all four, or two that count. {@code GuardModelTest} tries every order of events.
 *
 * <p>A silent member may be a leader that still holds forgotten acknowledgements and needs just one more. So those that report must
 * have left its term: they are <em>fenced</em> to a higher one, unless they already follow a leader that has itself reported.
 *
 * <p>Four of five also do if each counts or was stopped in order, and their {@link Acquaintance}s agree. A disk that was put back to a
 * planned stop has had a later incarnation, which asked three other members before it passed. Two of those are among the four,
 * and at most one of the two has a bad disk as well. The other tells. With members declared lost it may have asked fewer, but their
 * disks do not come back.
 *
 * <p>A majority of any former seats saw them begin to move, so one that reports shows the move in its log, or, if it has had a bad
 * disk since, a {@link Landmark} beyond it. So only the newest seats can pass. A member that is declared lost uses up that margin,
 * so then every node must be heard or declared lost.
 *
 * @param others the reports that came, by node
 * @param lost the members whose disks an operator has given up
 * @param fence the term that this round asked the others to move to, or {@link #NO_FENCE}
 */
record GuardRule(GuardReport own, Map<Integer, GuardReport> others, Set<Integer> lost, long fence) {
    static final long NO_FENCE = 0;

    /** So many disks may be old or empty at once. */
    private static final int BAD_DISKS = 2;

    sealed interface Ruling {}

    /** Take no leader below the term, cast no vote up to it, and help elect nobody whose log ends below the entry. */
    record Floor(long term, Place last) implements Ruling {}

    /** Ask again, moving the others to this term. */
    record Fence(long term) implements Ruling {}

    record Unheard(List<Integer> nodes) implements Ruling {}

    /** More disks are empty, or declared lost beside these, than a committed entry is sure to survive. */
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
        // Nor will it be, since a leader always has a seat.
        var seated = reports()
                .filter(report -> report.equals(own) || seating.holds(report.node()))
                .toList();
        long term = seated.stream()
                .mapToLong(report -> Math.max(report.term(), report.last().term()))
                .max()
                .orElseThrow();
        var electorates = resumed(seating).isEmpty() ? seating.electorates() : List.<List<Seat>>of();
        for (var seats : electorates) {
            if (!allAnswered(seats) && !showEveryCommit(seats, 0)) {
                return new Unheard(unheard(seats));
            }
            var emptied = nodes(seats, node -> !lost.contains(node) && lostItsDisk(node));
            int gone = emptied.size() + nodes(seats, lost::contains).size();
            if (emptied.size() > BAD_DISKS || gone >= Seating.majorityOf(seats)) {
                return new Emptied(emptied);
            }
            if (!allAnswered(seats) && !showEveryCommit(seats, settledTerm(term))) {
                return new Fence(term + 1);
            }
            if (mayHideALeaver(seating) && !seated.stream().allMatch(isFenced(settledTerm(term)))) {
                return new Fence(term + 1);
            }
            if (!showEveryCommit(seats, 0) && !unheard(everyNode()).isEmpty()) {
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
        boolean isProven = seating.current().size() == ClusterConfig.LOG_SEATS
                && heard.size() > Seating.majorityOf(seating.current())
                && starting.contains(own)
                && heard.stream()
                        .allMatch(report -> report.seating().electorates().equals(List.of(seating.current())))
                && starting.stream().allMatch(member -> allConfirm(heard, member));
        return isProven ? starting.stream().map(GuardReport::node).toList() : List.of();
    }

    /** Whether a majority counts, of the nodes in {@code lacking}, which cannot mend this member's log. */
    boolean goesOnWithout(Seating seating, Set<Integer> lacking) {
        Predicate<Integer> vouches = node -> lacking.contains(node)
                && others.containsKey(node)
                && others.get(node).counts();
        return seating.electorates().stream()
                .allMatch(seats -> nodes(seats, vouches).size() >= Seating.majorityOf(seats));
    }

    /** For whom such a member waits until then. */
    List<Integer> mayYetMend(Seating seating, Set<Integer> lacking) {
        if (goesOnWithout(seating, lacking)) {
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
        return (!unheard(seating.everyone()).isEmpty() || mayHideALeaver(seating))
                && resumed(seating).isEmpty();
    }

    /** Whether this member's seat is ending, and no other could win its vote. */
    boolean needsALeaverToStand() {
        var seats = own.seating().current();
        var staying = others.values().stream()
                .filter(report -> Seat.among(seats, report.node()))
                .toList();
        return own.seating().isEndingFor(own.node())
                && staying.size() >= Seating.majorityOf(seats)
                && staying.stream()
                        .allMatch(report -> !report.leads() && report.last().isBelow(own.last()));
    }

    /** Until most members have the end of a move, the one that it unseats may have been elected, and nobody asks that one. */
    private boolean mayHideALeaver(Seating seating) {
        long holders = reports()
                .filter(report -> seating.holds(report.node())
                        && report.last().index() >= seating.index()
                        && report.seating().electorates().equals(seating.electorates()))
                .count();
        return seating.previous().isEmpty() && seating.index() > 0 && holders < Seating.majorityOf(seating.current());
    }

    private Predicate<GuardReport> isFenced(long term) {
        return report -> report.term() >= term || report.node() == own.node() || report.lostItsDisk();
    }

    private static boolean allConfirm(List<GuardReport> heard, GuardReport member) {
        return heard.stream()
                .filter(other -> other.node() != member.node())
                .allMatch(other -> other.acquaintance().confirms(member.node(), member.acquaintance()));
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
        return nodes(seats, this::answered).size() >= Seating.majorityOf(seats)
                && unheard(seats).isEmpty();
    }

    /**
     * A member below the term is as good as silent. An empty one may be unable to move there, and need not, since it is one of the
     * bad disks anyway. But a majority must be there, or the term itself could be forgotten.
     */
    private boolean showEveryCommit(List<Seat> seats, long fromTerm) {
        Predicate<GuardReport> isInTerm = report -> report.term() >= fromTerm || report.node() == own.node();
        var heard = reports()
                .filter(report -> Seat.among(seats, report.node()))
                .filter(isFenced(fromTerm))
                .toList();
        long suspects = heard.stream().filter(report -> !report.counts()).count();
        int majority = Seating.majorityOf(seats);
        return heard.stream().filter(isInTerm).count() >= majority
                && seats.size() - heard.size() + Math.min(BAD_DISKS, suspects) < majority;
    }

    private boolean answered(int node) {
        return node == own.node() || others.containsKey(node);
    }

    private boolean lostItsDisk(int node) {
        return reports()
                .anyMatch(report -> report.node() == node && report.isEmpty() && (!report.founder() || hasBegun()));
    }

    /** A majority then held entries, so no more than two founders can still be empty, unless their markers were put back. */
    private boolean hasBegun() {
        // A leader writes a second entry only once its first is committed.
        return reports()
                .anyMatch(report -> !report.seen().place().equals(Place.NOWHERE)
                        || report.last().index() >= report.last().term());
    }

    private Stream<GuardReport> reports() {
        return Stream.concat(Stream.of(own), others.values().stream());
    }

    private static List<Integer> nodes(List<Seat> seats, Predicate<Integer> which) {
        return seats.stream().map(Seat::node).filter(which).toList();
    }
}
