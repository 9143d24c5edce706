package ringwatch.cluster.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import ringwatch.base.config.Sites;
import ringwatch.base.model.Member;
import ringwatch.cluster.ledger.Placement;

/**
 * Works out who should hold the log's seats next.
 *
 * @param seated those who sit in the log now
 */
record Reseating(Placement current, Sites sites, Rebalance.Nodes state, Set<Integer> seated, SeatOffers offers) {
    List<Integer> next() {
        var seats = new ArrayList<>(current.seats());
        replace(seats, node -> state.isGone(node) || current.retired().contains(node));
        replace(seats, offers::hasLapsed);
        if (seats.equals(current.seats()) && haveSeatsMoved()) {
            spreadOne(seats);
        }
        if (seats.equals(current.seats()) && haveSeatsMoved() && seats.stream().allMatch(state::isUp)) {
            giveBackOne(seats);
        }
        return seats;
    }

    /** The log moves its seats at its own pace, and has done so when the five that are named sit in it, and no other. */
    boolean haveSeatsMoved() {
        return seated.equals(Set.copyOf(current.seats()));
    }

    /** A seat that could only be a site's third stays where it is, even with a node that is gone. */
    private void replace(List<Integer> seats, IntPredicate isDue) {
        for (int from : seats.stream().filter(isDue::test).toList()) {
            spares(seats, from)
                    .filter(to -> sites.allowsMove(seats, from, to))
                    .findFirst()
                    .ifPresent(to -> seats.set(seats.indexOf(from), to));
        }
    }

    /**
     * Takes a seat from a site that has too many, but not the leader's. For a site that is away, two are too many: every commit then
     * waits for all three other members, and none of those could restart.
     */
    private void spreadOne(List<Integer> seats) {
        seats.stream()
                .filter(node ->
                        sites.count(seats, sites.of(node)) > (state.isAwayWithItsSite(node) ? 1 : Sites.MOST_IN_ONE))
                .filter(node -> !state.leads(node))
                .min(Comparator.comparing(state::isUp).thenComparing(current::isLogOnly))
                .ifPresent(from -> spares(seats, from)
                        .filter(to -> sites.count(seats, sites.of(to)) < Sites.MOST_IN_ONE && !offers.failedLately(to))
                        .min(Comparator.comparingLong(state::excessStrainNanos))
                        .ifPresent(to -> seats.set(seats.indexOf(from), to)));
    }

    /** A node with shards has a seat only while no node without them can take it, since its checks slow the log. */
    private void giveBackOne(List<Integer> seats) {
        for (int lent : seats.stream().filter(current.checkers()::contains).toList()) {
            var heir = current.unseated()
                    .filter(node -> state.isUp(node) && !offers.failedLately(node))
                    .filter(node -> sites.allowsReturn(seats, lent, node))
                    .findFirst();
            if (heir.isPresent()) {
                seats.set(seats.indexOf(lent), heir.getAsInt());
                return;
            }
        }
    }

    /** The best first. */
    private Stream<Integer> spares(List<Integer> seats, int from) {
        var others = seats.stream().filter(node -> node != from).toList();
        return current.staying().stream()
                .map(Member::id)
                .filter(node -> state.isUp(node) && !current.seats().contains(node) && !seats.contains(node))
                .filter(state::hasRoomForLog)
                .sorted(offers.likeliestFirst()
                        .thenComparing(node -> !seated.contains(node))
                        .thenComparingInt(node -> sites.count(others, sites.of(node))));
    }
}
