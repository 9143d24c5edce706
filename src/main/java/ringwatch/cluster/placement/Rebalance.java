package ringwatch.cluster.placement;

import static ringwatch.cluster.ledger.Placement.COPIES;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import ringwatch.base.model.Member;
import ringwatch.cluster.ledger.Placement;

/**
 * Works out the next placement. A shard moves in two steps: a node is added, and the one that it replaces is removed
 * only when three that stay have the shard on disk.
 */
final class Rebalance {
    private final Placement current;
    private final IntPredicate isGone;
    private final IntPredicate isUp;
    private final Set<Integer> seated;
    private final BiPredicate<Integer, Integer> hasOnDisk;
    private final List<List<Integer>> copies = new ArrayList<>();

    /** For each node that can take shards, how many are to stay on it. */
    private final Map<Integer, Integer> load = new TreeMap<>();

    /** {@code seated} are those who sit in the log now, and {@code hasOnDisk} takes a node and a shard. */
    Rebalance(
            Placement current,
            IntPredicate isGone,
            IntPredicate isUp,
            Set<Integer> seated,
            BiPredicate<Integer, Integer> hasOnDisk) {
        this.current = current;
        this.isGone = isGone.or(current.retired()::contains);
        this.seated = seated;
        this.isUp = isUp;
        this.hasOnDisk = hasOnDisk;
        current.copies().forEach(nodes -> copies.add(new ArrayList<>(nodes)));
        current.holders().stream().filter(isUp::test).forEach(node -> load.put(node, 0));
        copies.forEach(nodes -> staying(nodes).forEach(node -> count(node, 1)));
    }

    Optional<Placement> next() {
        for (int shard = 0; shard < copies.size(); shard++) {
            finishMove(shard);
            replaceGone(copies.get(shard));
        }
        boolean isCalm = copies.stream()
                .allMatch(nodes -> nodes.size() == COPIES && nodes.stream().allMatch(isUp::test));
        // Waiting for all who are on their way keeps a shard from moving twice.
        boolean allAreHere = current.holders().stream().allMatch(node -> isUp.test(node) || isGone.test(node));
        if (isCalm && allAreHere && isUneven()) {
            evenOut();
        }
        var seats = nextSeats();
        var members = current.members().stream()
                .filter(member -> !hasLeft(member.id()))
                .toList();
        if (copies.equals(current.copies()) && seats.equals(current.seats()) && members.equals(current.members())) {
            return Optional.empty();
        }
        return Optional.of(new Placement(current.version() + 1, members, seats, copies, current.retired()));
    }

    private boolean hasLeft(int node) {
        return current.retired().contains(node)
                && current.shardsOf(node).isEmpty()
                && !current.seats().contains(node)
                && haveSeatsMoved();
    }

    /** The log moves its seats at its own pace, and has done so when the five that are named sit in it, and no other. */
    private boolean haveSeatsMoved() {
        return seated.equals(Set.copyOf(current.seats()));
    }

    /** By more than zones of unequal size are. */
    private boolean isUneven() {
        var loads = load.values().stream().mapToInt(Integer::intValue).summaryStatistics();
        return !load.isEmpty() && loads.getMax() - loads.getMin() > Math.max(1, loads.getMax() / 4);
    }

    private void finishMove(int shard) {
        var staying = staying(copies.get(shard));
        if (staying.stream().allMatch(node -> isUp.test(node) && hasOnDisk.test(node, shard))) {
            copies.set(shard, new ArrayList<>(staying));
        }
    }

    private void replaceGone(List<Integer> nodes) {
        for (int node : staying(nodes)) {
            if (isGone.test(node)) {
                load.keySet().stream()
                        .filter(other -> !staying(nodes).contains(other))
                        .min(Comparator.<Integer, Boolean>comparing(other -> !nodes.contains(other))
                                .thenComparingInt(this::loadOf)
                                .thenComparing(other -> Placement.zone(other) != Placement.zone(node)))
                        .ifPresent(other -> move(nodes, node, other));
            }
        }
    }

    /** Moves shards from the fullest nodes to the emptiest, until they differ by one at most. If need be, several copies of one shard move. */
    private void evenOut() {
        while (true) {
            int emptiest = Collections.min(load.keySet(), Comparator.comparingInt(this::loadOf));
            int fullest = Collections.max(load.keySet(), Comparator.comparingInt(this::loadOf));
            var movable = copies.stream()
                    .filter(nodes ->
                            staying(nodes).contains(fullest) && !staying(nodes).contains(emptiest))
                    .min(Comparator.comparingInt(List::size));
            if (movable.isEmpty() || loadOf(fullest) - loadOf(emptiest) <= 1) {
                return;
            }
            move(movable.get(), fullest, emptiest);
        }
    }

    private void move(List<Integer> nodes, int from, int to) {
        nodes.removeAll(List.of(from, to));
        nodes.addFirst(from);
        nodes.addLast(to);
        count(from, -1);
        count(to, 1);
    }

    private List<Integer> nextSeats() {
        var spares = current.staying().stream()
                .map(Member::id)
                .filter(node -> isUp.test(node) && !current.seats().contains(node))
                .iterator();
        var seats = new ArrayList<>(current.seats());
        seats.replaceAll(node -> isGone.test(node) && spares.hasNext() ? spares.next() : node);
        if (seats.equals(current.seats()) && haveSeatsMoved() && seats.stream().allMatch(isUp::test)) {
            giveBackOne(seats);
        }
        return seats;
    }

    /** A node with shards has a seat only while no node without them can take it, since its checks slow the log. */
    private void giveBackOne(List<Integer> seats) {
        seats.stream()
                .filter(current.holders()::contains)
                .findFirst()
                .ifPresent(lent -> current.unseated()
                        .filter(isUp)
                        .findFirst()
                        .ifPresent(node -> seats.set(seats.indexOf(lent), node)));
    }

    private void count(int node, int change) {
        load.computeIfPresent(node, (_, shards) -> shards + change);
    }

    private int loadOf(int node) {
        return load.getOrDefault(node, 0);
    }

    private static List<Integer> staying(List<Integer> nodes) {
        return List.copyOf(nodes.subList(nodes.size() - COPIES, nodes.size()));
    }
}
