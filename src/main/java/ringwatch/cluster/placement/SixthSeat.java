package ringwatch.cluster.placement;

import java.util.Comparator;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import ringwatch.base.config.ClusterConfig;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Member;
import ringwatch.cluster.ledger.Placement;

/**
 * Once all nodes are ready, an operator may count on six members. So when a site returns, the first of its nodes that could take the
 * sixth seat is not ready until some node has. A node that finds the same members as when it was ready has cost the log no seat, and
 * does not wait. Owned by the front loop.
 */
public final class SixthSeat {
    /** The leader may find no room for the log on any node, or name only nodes that are ready, as that of 0.4.0 does. */
    private static final long PATIENCE_NANOS = Nanos.seconds(10);

    private final int self;
    private final Supplier<Set<Integer>> seated;
    private boolean isReturning = true;
    private OptionalLong sinceNanos = OptionalLong.empty();

    /** It never shrinks, since a node may see its site lose a seat before it knows that it is away. */
    private Set<Integer> readyWith = Set.of();

    public SixthSeat(int self, Supplier<Set<Integer>> seated) {
        this.self = self;
        this.seated = seated;
    }

    public void onAway() {
        isReturning = true;
        sinceNanos = OptionalLong.empty();
    }

    /** For a node that is ready in every other way. */
    public boolean isAwaited(Placement placement, long nowNanos) {
        var sitting = seated.get();
        isReturning = isReturning && (readyWith.isEmpty() || !readyWith.equals(sitting)) && waits(placement, nowNanos);
        if (!isReturning && sitting.size() >= readyWith.size()) {
            readyWith = sitting;
        }
        return isReturning;
    }

    private boolean waits(Placement placement, long nowNanos) {
        boolean isNamed = placement.voters().size() == ClusterConfig.MOST_SEATS;
        if (sinceNanos.isEmpty() && (isNamed ? isNewcomer(placement) : isNextInLine(placement))) {
            sinceNanos = OptionalLong.of(nowNanos);
        }
        return sinceNanos.isPresent()
                && seated.get().size() < ClusterConfig.MOST_SEATS
                && (isNamed || (isNextInLine(placement) && nowNanos - sinceNanos.getAsLong() < PATIENCE_NANOS));
    }

    private boolean isNewcomer(Placement placement) {
        return placement.voters().contains(self) && !seated.get().contains(self);
    }

    private boolean isNextInLine(Placement placement) {
        var seats = placement.seats();
        var sites = placement.sitesLeft();
        return seats.size() < ClusterConfig.MOST_SEATS
                && placement.lost().isEmpty()
                && placement.staying().stream()
                        .filter(member -> !seats.contains(member.id()))
                        .filter(member -> sites.allowsSix(Stream.concat(seats.stream(), Stream.of(member.id()))
                                .toList()))
                        .min(Comparator.comparing(Member::holdsGraph).thenComparingInt(Member::id))
                        .filter(member -> member.id() == self)
                        .isPresent();
    }
}
