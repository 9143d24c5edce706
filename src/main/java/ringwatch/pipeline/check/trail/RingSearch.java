package ringwatch.pipeline.check.trail;

import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import ringwatch.store.Edges;

/**
 * Looks for a ring from both ends of the judged transfer.
 *
 * <p>Why it is exact: take the ring with the fewest legs not yet listed. The trails at both ends of its gap are open and
 * allow each other, because a trail is only retired when another can finish any ring that it could. So neither side runs
 * out before a join.
 */
final class RingSearch implements Search {
    /** A ring for which the budget had to grow this far has legs worth remembering. */
    private static final int HARD_BUDGET = 512;

    /** A search offers no more legs to remember once so many were turned down. */
    private static final int MOST_REFUSALS = 128;

    private final Scope scope;
    private final KnownLegs known;
    private final long maxTrails;
    private final Side forward;
    private final Side backward;
    private final ProbeOrder schedule = new ProbeOrder();
    private @Nullable Shortcuts shortcuts;
    private @Nullable Overflow overflow;
    private int refusalsLeft = MOST_REFUSALS;
    private Optional<Join> join = Optional.empty();

    /** A search that holds all the trails it may. One side goes on in bounded memory; the other stands still. */
    private record Overflow(Descent descent, Bounds standing) {}

    RingSearch(Scope scope, KnownLegs known, long maxTrails) {
        this.scope = scope;
        this.known = known;
        this.maxTrails = maxTrails;
        this.forward = new Side(Heading.FORWARD, scope);
        this.backward = new Side(Heading.BACKWARD, scope);
    }

    @Override
    public List<Probe> nextRound(int mostWork) {
        var round = join.isEmpty() ? plannedRound(mostWork) : List.<Probe>of();
        join.ifPresent(ring -> known.learn(ring, scope, schedule.budget() >= HARD_BUDGET));
        return join.isEmpty() ? round : List.of();
    }

    @Override
    public void absorb(List<Probe> probes, List<Edges.Slice> slices) {
        var ahead = roomFor(Heading.FORWARD, probes, slices);
        var behind = roomFor(Heading.BACKWARD, probes, slices);
        for (int i = 0; i < probes.size(); i++) {
            var probe = probes.get(i);
            var longer = probe.trail().heading == Heading.FORWARD ? ahead : behind;
            int before = longer.size();
            probe.extend(slices.get(i), scope, longer);
            if (schedule.budget() >= HARD_BUDGET) {
                refusalsLeft -=
                        known.onListed(probe.trail(), longer.subList(before, longer.size()), scope, refusalsLeft);
            }
        }
        advance(forward, ahead, backward);
        advance(backward, behind, forward);
    }

    @Override
    public long workLeft() {
        return overflow != null ? overflow.descent.workLeft() : Math.min(forward.workLeft(), backward.workLeft());
    }

    @Override
    public Optional<List<Leg>> witness() {
        return join.map(Join::legs);
    }

    private List<Probe> plannedRound(int mostWork) {
        if (overflow == null && forward.trailsHeld() + backward.trailsHeld() > maxTrails) {
            overflow = startOverflow();
        }
        if (overflow != null) {
            return overflow.descent.nextRound(mostWork, overflow.standing::narrow);
        }
        var round = schedule.nextRound(mostWork);
        if (!round.isEmpty() || !narrowSides()) {
            return round;
        }
        if (schedule.plan(forward, backward, known)) {
            shortcuts = shortcuts == null ? new Shortcuts(known, scope, forward, backward) : shortcuts;
            join = shortcuts.hunt(schedule.budget());
        }
        return schedule.nextRound(mostWork);
    }

    /** Returns whether both sides still have open trails. The larger side is narrowed first, by the finer bounds. */
    private boolean narrowSides() {
        var smaller = forward.open.size() <= backward.open.size() ? forward : backward;
        var larger = opposite(smaller);
        larger.narrow(smaller.bounds());
        smaller.narrow(larger.bounds());
        return !smaller.open.isEmpty();
    }

    private static List<Trail> roomFor(Heading heading, List<Probe> probes, List<Edges.Slice> slices) {
        int longs = 0;
        for (int i = 0; i < probes.size(); i++) {
            longs += probes.get(i).trail().heading == heading ? slices.get(i).edges().length : 0;
        }
        return new ObjectArrayList<>(longs / Edges.Slice.STRIDE);
    }

    /** The round that finds a ring is often the widest, and its trails need not be filed. */
    private void advance(Side side, List<Trail> trails, Side opposite) {
        for (int i = 0; i < trails.size() && join.isEmpty(); i++) {
            join = opposite.join(trails.get(i));
        }
        if (join.isPresent() || trails.isEmpty()) {
            return;
        }
        trails.removeIf(trail -> !side.canGoOn(trail));
        if (overflow == null) {
            side.admit(trails);
        } else {
            overflow.descent.admit(trails);
            overflow.descent.admit(side.twinsOf(trails));
        }
    }

    private Overflow startOverflow() {
        shortcuts = null;
        narrowSides();
        var moving = forward.workLeft() <= backward.workLeft() ? forward : backward;
        return new Overflow(moving.descend(maxTrails), opposite(moving).bounds());
    }

    private Side opposite(Side side) {
        return side.heading == Heading.FORWARD ? backward : forward;
    }
}
