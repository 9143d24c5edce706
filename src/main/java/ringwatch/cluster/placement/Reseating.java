package ringwatch.cluster.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.config.Sites;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Member;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.log.ReplicatedLog;

/**
 * Works out who should hold the log's seats next.
 *
 * @param seated those who sit in the log now
 */
record Reseating(Placement current, Sites sites, Rebalance.Nodes state, Set<Integer> seated, SeatOffers offers) {
    /** Giving up the sixth seat copies nothing, so it waits only until each node of the site has missed a routine ping. */
    private static final long DROP_NANOS = Nanos.millis(400);

    List<Integer> next() {
        var seats = new ArrayList<>(withoutAbsentSeat());
        replace(seats, node -> state.isGone(node) || current.retired().contains(node));
        replace(seats, offers::hasLapsed);
        dropSixth(seats, node -> current.retired().contains(node) || state.isGone(node) || offers.hasLapsed(node));
        if (isAtRest(seats)) {
            spreadOne(seats);
        }
        if (isAtRest(seats) && !sites.allowsSix(seats)) {
            dropSixth(seats, node -> sites.count(seats, sites.of(node)) > Sites.MOST_IN_ONE && !state.leads(node));
        }
        if (isAtRest(seats)) {
            addSixth(seats);
        }
        if (isAtRest(seats) && seats.stream().allMatch(state::isUp)) {
            giveBackOne(seats);
        }
        return seats;
    }

    /**
     * Without a site that has two of six seats, every commit waits for all four other members. With one of the two given up it waits
     * for three of them. The other stays, so that the site can stand in for another that is lost as it returns.
     */
    List<Integer> withoutAbsentSeat() {
        var seats = new ArrayList<>(current.seats());
        dropSixth(seats, node -> sites.count(seats, sites.of(node)) > 1 && state.siteAwayNanos(node) > DROP_NANOS);
        return seats;
    }

    /** The log moves its seats at its own pace. It has done so when all voters sit in it, and no other that it can do without. */
    boolean haveSeatsMoved() {
        var voters = current.voters();
        return seated.containsAll(voters) && seated.size() == Math.max(voters.size(), ClusterConfig.FEWEST_SEATS);
    }

    private boolean isAtRest(List<Integer> seats) {
        return seats.equals(current.seats()) && haveSeatsMoved();
    }

    /** One that will not return is the first to go, and one that only keeps the log the last. */
    private void dropSixth(List<Integer> seats, IntPredicate isDue) {
        if (seats.size() == ClusterConfig.MOST_SEATS) {
            seats.stream()
                    .filter(isDue::test)
                    .min(Comparator.comparing(
                                    (Integer node) -> !current.retired().contains(node))
                            .thenComparing(node -> !state.isGone(node))
                            .thenComparing(current::isLogOnly))
                    .ifPresent(seats::remove);
        }
    }

    /** It waits for a log-only node that is getting ready, since a graph node would copy the log only to give the seat back. */
    private void addSixth(List<Integer> seats) {
        IntPredicate fits = to -> !offers.failedLately(to)
                && sites.allowsSix(Stream.concat(seats.stream(), Stream.of(to)).toList());
        boolean isAwaited = current.unseated().filter(fits).anyMatch(state::isGettingReady);
        if (seats.size() < ClusterConfig.MOST_SEATS) {
            spares(seats, ReplicatedLog.NOBODY)
                    .filter(to -> fits.test(to) && (current.isLogOnly(to) || !isAwaited))
                    .min(Comparator.comparing((Integer to) -> !current.isLogOnly(to))
                            .thenComparingLong(state::excessStrainNanos))
                    .ifPresent(seats::add);
        }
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

    /** Takes a seat from a site that has too many, but not the leader's. */
    private void spreadOne(List<Integer> seats) {
        seats.stream()
                .filter(node -> sites.count(seats, sites.of(node)) > Sites.MOST_IN_ONE)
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
