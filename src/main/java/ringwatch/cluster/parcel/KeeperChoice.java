package ringwatch.cluster.parcel;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Member;
import ringwatch.cluster.ledger.Placement;
import ringwatch.cluster.mesh.Presence;

/**
 * Chooses a parcel's keepers: this node and, while they are well, the other copies of one of its shards. Losing those three would
 * stop the cluster anyway. Where sites are named, two of them keep it, as two have every entry of the log.
 */
final class KeeperChoice {
    private static final long SHUN_NANOS = Nanos.seconds(10);

    private final int self;
    private final Presence presence;
    private final Map<Integer, Long> shunnedUntilNanos = new ConcurrentHashMap<>();

    KeeperChoice(int self, Presence presence) {
        this.self = self;
        this.presence = presence;
    }

    /** The node did not take a parcel in time. */
    void shun(int node, long nowNanos) {
        shunnedUntilNanos.put(node, nowNanos + SHUN_NANOS);
    }

    /** This node comes first. Empty if there are not three such nodes. */
    Optional<List<Integer>> choose(Placement placement, long number, long nowNanos) {
        var groups = placement.copies().stream()
                .filter(copies -> copies.contains(self))
                .toList();
        var usual = groups.isEmpty() ? List.<Integer>of() : groups.get((int) (number % groups.size()));
        var all = placement.staying().stream().map(Member::id).toList();
        var candidates = Stream.of(List.of(self), usual, all.subList(all.indexOf(self) + 1, all.size()), all)
                .flatMap(List::stream)
                .distinct()
                .filter(node -> all.contains(node) && isWell(node, nowNanos));
        var sites = placement.sites();
        var chosen = new ArrayList<Integer>();
        for (var next = candidates.iterator(); chosen.size() < Placement.COPIES && next.hasNext(); ) {
            chosen.add(next.next());
            if (chosen.size() == Placement.COPIES && sites.binds() && sites.spanOf(chosen) == 1) {
                chosen.removeLast();
            }
        }
        return chosen.size() == Placement.COPIES && chosen.getFirst() == self
                ? Optional.of(List.copyOf(chosen))
                : Optional.empty();
    }

    /** A busy node often misses a ping, and may be too far behind the log to be ready. Its disk serves all the same. */
    private boolean isWell(int node, long nowNanos) {
        return nowNanos - shunnedUntilNanos.getOrDefault(node, nowNanos) >= 0
                && presence.awayNanos(node) < Nanos.seconds(1)
                && presence.lastStatus(node)
                        .filter(status -> status.shortage().isEmpty())
                        .isPresent();
    }
}
