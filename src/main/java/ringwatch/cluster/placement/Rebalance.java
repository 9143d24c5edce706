package ringwatch.cluster.placement;

import static ringwatch.cluster.ledger.Placement.COPIES;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.config.Sites;
import ringwatch.base.model.Member;
import ringwatch.cluster.ledger.Placement;

/**
 * Works out the next placement. A shard moves in two steps: a node is added, and the one that it replaces is removed
 * only when three that stay have the shard on disk. A move to a node that has no room is called off. A lost copy that no graph
 * node can take is <i>lent</i> to a log-only node, so that three disks hold it and the log can be trimmed. The lost
 * node stays on that shard's list meanwhile, so if it returns, it is not ready until it has the shard again.
 * Every move keeps to the {@link Sites}.
 */
final class Rebalance {
    /** What the leader knows of the nodes. */
    interface Nodes {
        boolean isGone(int node);

        boolean isUp(int node);

        /** It has not been up for as long as a node that is away is waited for, though it may answer. */
        boolean isOverdue(int node);

        /** It answers, and is neither up nor overdue. */
        default boolean isGettingReady(int node) {
            return false;
        }

        /** For how long its whole site has been silent. */
        long siteAwayNanos(int node);

        boolean leads(int node);

        boolean takesCopies(int node);

        /** With a seat it would get all the log that absent copies keep from being trimmed. */
        default boolean hasRoomForLog(int node) {
            return true;
        }

        /** How much longer tasks wait there than on the nodes with room. */
        default long excessStrainNanos(int node) {
            return 0;
        }

        /** How many shards it has room for, with those that it holds. */
        int capacity(int node);

        boolean hasOnDisk(int node, int shard);

        /** It is one of the three disks of some imported rows, and is still waited for. Or its successors have yet to fetch them. */
        default boolean keepsParcels(int node) {
            return false;
        }

        /** By its last word, its disk and the log give the whole shard. One that was never heard may not have fetched it. */
        boolean mayHold(int node, int shard);

        /** It has just said so, which is more than not being known to have it. */
        boolean lacks(int node, int shard);
    }

    private final Placement current;
    private final Nodes state;
    private final IntPredicate isGone;
    private final IntPredicate isUp;
    private final Sites sites;
    private final int usualCopies;
    private final Reseating reseating;
    private final SiteRoom room;
    private final CallOffs callOffs;
    private final List<List<Integer>> copies = new ArrayList<>();

    /** For each node, how many shards are to stay on it. */
    private final Map<Integer, Integer> load = new TreeMap<>();

    /** {@code seated} are those who sit in the log now. */
    Rebalance(Placement current, Nodes state, Set<Integer> seated, SeatOffers offers, CallOffs callOffs) {
        this.callOffs = callOffs;
        this.current = current;
        this.state = state;
        this.isGone = node -> state.isGone(node) || current.retired().contains(node);
        this.sites = current.sitesLeft();
        this.usualCopies = sites.usualCopies();
        this.reseating = new Reseating(current, sites, state, seated, offers);
        this.room = new SiteRoom(current, sites, state::isUp, state::capacity);
        this.isUp = state::isUp;
        current.copies().forEach(nodes -> copies.add(new ArrayList<>(nodes)));
        copies.forEach(nodes -> staying(nodes).forEach(node -> count(node, 1)));
    }

    Optional<Placement> next() {
        // Waiting for all who are on their way keeps a shard from moving twice.
        boolean allAreHere = current.holders().stream().allMatch(node -> isUp.test(node) || isGone.test(node));
        var stranded = room.stranded();
        // The leader's front loop waits for this, and most shards share their nodes with many others.
        var atRest = new HashMap<List<Integer>, Boolean>();
        for (int shard : shardsInTurn()) {
            if (atRest.computeIfAbsent(current.copies().get(shard), this::isAtRest)) {
                continue;
            }
            finishMove(shard);
            callOffWithoutRoom(shard);
            replaceGoneAndLent(shard, stranded);
            spread(shard, allAreHere);
        }
        boolean isCalm = copies.stream()
                .distinct()
                .allMatch(nodes -> nodes.size() == COPIES && nodes.stream().allMatch(isUp::test));
        var here = current.holders().stream().filter(isUp::test).toList();
        if (isCalm && allAreHere && isUneven(here)) {
            evenOut(here);
        }
        var seats = reseating.next();
        var members = current.members().stream()
                .filter(member -> !hasLeft(member.id()))
                .toList();
        if (copies.equals(current.copies()) && seats.equals(current.seats()) && members.equals(current.members())) {
            return Optional.empty();
        }
        return Optional.of(current.next(members, seats, copies, current.retired()));
    }

    /** Whether a shard on these nodes is not moving, and has no cause to. */
    private boolean isAtRest(List<Integer> nodes) {
        return nodes.size() == COPIES
                && nodes.stream()
                        .noneMatch(node -> isGone.test(node)
                                || isLogOnly(node)
                                || state.isOverdue(node)
                                || sites.count(nodes, sites.of(node)) > usualCopies);
    }

    private List<Integer> shardsInTurn() {
        return IntStream.range(0, copies.size())
                .boxed()
                .sorted(callOffs.shardsInTurn())
                .toList();
    }

    /** A lent copy answers no check, so it does not count as a graph node's replacement. */
    private boolean hasLeft(int node) {
        return current.retired().contains(node)
                && current.shardsOf(node).isEmpty()
                && !current.seats().contains(node)
                && !state.keepsParcels(node)
                && reseating.haveSeatsMoved()
                && (isLogOnly(node) || !current.lendsCopies());
    }

    /** By more than zones of unequal size are. */
    private boolean isUneven(List<Integer> here) {
        var loads = here.stream().mapToInt(this::loadOf).summaryStatistics();
        return !here.isEmpty() && loads.getMax() - loads.getMin() > Math.max(1, loads.getMax() / 4);
    }

    private void finishMove(int shard) {
        var nodes = copies.get(shard);
        var staying = staying(nodes);
        if (staying.stream().allMatch(node -> isUp.test(node) && state.hasOnDisk(node, shard))
                && !endsInOneSite(nodes)) {
            boolean isLent = staying.stream().anyMatch(this::isLogOnly);
            if (nodes.removeIf(node -> !staying.contains(node) && (isLogOnly(node) || !isLent))) {
                callOffs.onMoved(shard);
            }
        }
    }

    /** As when a node is given another site in the middle of a move. */
    private boolean endsInOneSite(List<Integer> nodes) {
        return sites.binds() && sites.spanOf(staying(nodes)) == 1 && sites.spanOf(nodes) > 1;
    }

    /** The copy that the node was to replace stays instead. Three graph nodes always do. */
    private void callOffWithoutRoom(int shard) {
        var nodes = copies.get(shard);
        for (int node : staying(nodes).reversed()) {
            long otherGraphNodes = nodes.stream()
                    .filter(other -> other != node && !isLogOnly(other))
                    .count();
            if (otherGraphNodes >= COPIES && hasNoRoomFor(node, shard) && canDoWithout(node, shard)) {
                staying(nodes).forEach(other -> count(other, -1));
                nodes.removeAll(List.of(node));
                callOffs.note(shard, node);
                while (endsInOneSite(nodes)) {
                    Collections.rotate(nodes, 1);
                }
                staying(nodes).forEach(other -> count(other, 1));
            }
        }
    }

    private boolean hasNoRoomFor(int node, int shard) {
        return !state.takesCopies(node) && state.lacks(node, shard);
    }

    /** A node that is up lacks only what it was newly given. Any other may have lost a copy that a trim relied on. */
    private boolean canDoWithout(int node, int shard) {
        long others = copies.get(shard).stream()
                .filter(other -> other != node && state.mayHold(other, shard))
                .count();
        return isUp.test(node) || others >= COPIES;
    }

    /** Such a node would pin the log for good, and never get ready. */
    private boolean hasGivenUp(int node, int shard) {
        return state.isOverdue(node) && hasNoRoomFor(node, shard);
    }

    private void replaceGoneAndLent(int shard, Set<String> stranded) {
        var nodes = copies.get(shard);
        for (int node : staying(nodes)) {
            if ((isGone.test(node) || isLogOnly(node) || hasGivenUp(node, shard))
                    && !stranded.contains(sites.of(node))) {
                takers(current.holders(), shard, node)
                        .findFirst()
                        .or(() -> mustLend(shard, node)
                                ? takers(logOnly(), shard, node).findFirst()
                                : Optional.empty())
                        .ifPresent(other -> move(nodes, node, other));
            }
        }
    }

    /** Those that the copy may move to, the best first. */
    private Stream<Integer> takers(List<Integer> among, int shard, int from) {
        var nodes = copies.get(shard);
        var staying = staying(nodes);
        return among.stream()
                .filter(other -> isUp.test(other) && !staying.contains(other) && sites.allowsMove(staying, from, other))
                .filter(other -> hasRoom(other, from) || (nodes.contains(other) && state.hasOnDisk(other, shard)))
                .sorted(Comparator.<Integer, Boolean>comparing(this::isFull)
                        .thenComparing(callOffs.nodesInTurn(shard))
                        .thenComparing(other -> sites.crowds(staying, from, other, usualCopies))
                        .thenComparing(other -> !nodes.contains(other))
                        .thenComparingInt(this::loadOf)
                        .thenComparing(other -> Placement.zone(other) != Placement.zone(from)));
    }

    /**
     * One copy too many makes a node call off all that it is fetching. That is risked only for a whole site's copies, since a part of
     * those is of no use: see {@link SiteRoom}.
     */
    private boolean hasRoom(int taker, int from) {
        return !isFull(taker) || (state.takesCopies(taker) && room.isAway(sites.of(from)));
    }

    private boolean isFull(int node) {
        return !state.takesCopies(node) || loadOf(node) >= state.capacity(node);
    }

    /** Moves a copy out of a site that has more than usual. Unless that has all three, it can wait for a quiet moment. */
    private void spread(int shard, boolean allAreHere) {
        var nodes = copies.get(shard);
        var staying = staying(nodes);
        boolean isUrgent = sites.binds() && sites.spanOf(staying) == 1;
        if (isUrgent || (allAreHere && nodes.size() == COPIES)) {
            staying.stream()
                    .filter(node -> sites.count(staying, sites.of(node)) > usualCopies)
                    .max(Comparator.<Integer, Boolean>comparing(node -> !isUp.test(node))
                            .thenComparingInt(this::loadOf))
                    .ifPresent(from -> takers(current.holders(), shard, from)
                            .filter(to -> sites.count(staying, sites.of(to)) == 0 && (isUrgent || !isFull(to)))
                            .findFirst()
                            .ifPresent(to -> move(nodes, from, to)));
        }
    }

    /** A graph node that is merely leaving keeps its copy until another graph node has it. */
    private boolean mustLend(int shard, int from) {
        var nodes = copies.get(shard);
        boolean isOneOnItsWay = current.holders().stream()
                .filter(other -> !staying(nodes).contains(other))
                .anyMatch(other -> !isGone.test(other) && !isUp.test(other) && !state.isOverdue(other));
        return ((isLogOnly(from) ? isGone.test(from) : state.isGone(from)) || hasGivenUp(from, shard))
                && !isOneOnItsWay
                && nodes.stream().anyMatch(source -> isUp.test(source) && state.hasOnDisk(source, shard));
    }

    private List<Integer> logOnly() {
        return current.staying().stream()
                .map(Member::id)
                .filter(this::isLogOnly)
                .toList();
    }

    private boolean isLogOnly(int node) {
        return current.isLogOnly(node);
    }

    /** Moves shards from the fullest nodes to the emptiest, until they differ by one at most or the sites allow no more. If need be, several copies of one shard move. */
    private void evenOut(List<Integer> here) {
        var byLoad = Comparator.comparingInt(this::loadOf);
        for (boolean hasMoved = true; hasMoved; ) {
            var emptiestBySite = new LinkedHashMap<String, Integer>();
            here.stream()
                    .filter(node -> !isFull(node))
                    .sorted(byLoad)
                    .forEach(node -> emptiestBySite.putIfAbsent(sites.of(node), node));
            hasMoved = moveOne(here.stream().sorted(byLoad.reversed()).toList(), emptiestBySite.values());
        }
    }

    /** A shard that was called off comes after those of less full givers, or it might be the only one that is ever offered. */
    private boolean moveOne(List<Integer> givers, Collection<Integer> takers) {
        record Offer(int from, int shard) {}
        var best = Comparator.comparing(Offer::shard, callOffs.shardsInTurn())
                .thenComparingInt(offer -> givers.indexOf(offer.from))
                .thenComparingInt(offer -> copies.get(offer.shard).size());
        for (int to : takers) {
            var chosen = givers.stream()
                    .takeWhile(from -> loadOf(from) - loadOf(to) > 1)
                    .flatMap(from -> IntStream.range(0, copies.size())
                            .filter(shard -> canMove(copies.get(shard), from, to))
                            .mapToObj(shard -> new Offer(from, shard)))
                    .min(best);
            if (chosen.isPresent()) {
                move(copies.get(chosen.get().shard), chosen.get().from, to);
                return true;
            }
        }
        return false;
    }

    private boolean canMove(List<Integer> nodes, int from, int to) {
        return stays(nodes, from) && !stays(nodes, to) && !sites.crowds(staying(nodes), from, to, usualCopies);
    }

    private void move(List<Integer> nodes, int from, int to) {
        nodes.removeAll(List.of(from, to));
        nodes.addFirst(from);
        nodes.addLast(to);
        count(from, -1);
        count(to, 1);
    }

    private void count(int node, int change) {
        load.merge(node, change, Integer::sum);
    }

    private int loadOf(int node) {
        return load.getOrDefault(node, 0);
    }

    private static boolean stays(List<Integer> nodes, int node) {
        return nodes.indexOf(node) >= nodes.size() - COPIES;
    }

    private static List<Integer> staying(List<Integer> nodes) {
        return List.copyOf(nodes.subList(nodes.size() - COPIES, nodes.size()));
    }
}
