package ringwatch.pipeline.check.trail;

import static ringwatch.store.Edges.Slice.STRIDE;

import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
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

    /** For one round. A plan only orders the work, so one that gives no probe proves nothing, and is made again. */
    private static final int MOST_PLANS = 4;

    private final Scope scope;
    private final KnownLegs known;
    private final NearestLegs nearest;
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

    RingSearch(Scope scope, KnownLegs known, NearestLegs nearest, long maxTrails) {
        this.nearest = nearest;
        this.scope = scope;
        this.known = known;
        this.maxTrails = maxTrails;
        this.forward = new Side(Heading.FORWARD, scope);
        this.backward = new Side(Heading.BACKWARD, scope);
    }

    @Override
    public List<Probe> nextRound(int mostWork, Predicate<Trail> isCached) {
        var round = join.isEmpty() ? plannedRound(mostWork, isCached) : List.<Probe>of();
        join.ifPresent(ring -> known.learn(ring, scope, schedule.budget() >= HARD_BUDGET));
        return join.isEmpty() ? round : List.of();
    }

    @Override
    public void absorb(List<Probe> probes, List<Edges.Slice> slices) {
        int ahead = edgesOf(forward, probes, slices);
        int behind = edgesOf(backward, probes, slices);
        var first = ahead <= behind ? forward : backward;
        absorb(first, probes, slices);
        if (overflow == null && join.isEmpty() && first.open.size() <= Math.max(ahead, behind)) {
            // Most searches end here: what is left of one side leaves the other's edges nowhere to go.
            opposite(first).heed(first.bounds());
        }
        absorb(opposite(first), probes, slices);
    }

    /** A thin side goes on whatever the other does, unless the answers leave that nothing. */
    @Override
    public List<Probe> likelyAfter(List<Answer> answers) {
        var likely = new ArrayList<Probe>(0);
        if (answers.getFirst().trail().legs > 0 || mayOutliveFirstRound(answers)) {
            forward.addLikelyIfThin(answers, likely);
            backward.addLikelyIfThin(answers, likely);
        }
        return likely;
    }

    @Override
    public long workLeft() {
        return overflow != null ? overflow.descent.workLeft() : Math.min(forward.workLeft(), backward.workLeft());
    }

    @Override
    public boolean isExhausted() {
        return overflow != null ? overflow.descent.isExhausted() : forward.open.isEmpty() || backward.open.isEmpty();
    }

    @Override
    public Optional<List<Leg>> witness() {
        return join.map(Join::legs);
    }

    /** The judged transfer needs a leg next to it in time, and its payee some payment, before the seam or across it. */
    private static boolean mayOutliveFirstRound(List<Answer> answers) {
        boolean hasNearLeg = false;
        int emptyForward = 0;
        for (var answer : answers) {
            boolean isEmpty = Listed.isNothing(answer.slice());
            hasNearLeg |= !isEmpty && answer.trail().stage == Trail.Stage.NEAR;
            emptyForward += isEmpty && answer.trail().heading == Heading.FORWARD ? 1 : 0;
        }
        return hasNearLeg && emptyForward < 2;
    }

    private List<Probe> plannedRound(int mostWork, Predicate<Trail> isCached) {
        if (overflow == null && forward.trailsHeld() + backward.trailsHeld() > maxTrails) {
            overflow = startOverflow();
        }
        if (overflow != null) {
            return overflow.descent.nextRound(mostWork, overflow.standing::narrow);
        }
        var round = schedule.nextRound(mostWork);
        for (int tries = 0; tries < MOST_PLANS && round.isEmpty() && join.isEmpty() && narrowSides(); tries++) {
            if (schedule.plan(forward, backward, known, isCached)) {
                shortcuts = shortcuts == null ? new Shortcuts(known, scope, forward, backward) : shortcuts;
                join = shortcuts.hunt(schedule.budget());
            }
            round = schedule.nextRound(mostWork);
        }
        return round;
    }

    /** Returns whether both sides still have open trails. The larger side is narrowed first, by the finer bounds. */
    private boolean narrowSides() {
        var smaller = forward.open.size() <= backward.open.size() ? forward : backward;
        var larger = opposite(smaller);
        larger.narrow(smaller.bounds());
        smaller.narrow(larger.bounds());
        return !smaller.open.isEmpty();
    }

    private static int edgesOf(Side side, List<Probe> probes, List<Edges.Slice> slices) {
        int longs = 0;
        for (int i = 0; i < probes.size(); i++) {
            longs += probes.get(i).trail().heading == side.heading
                    ? slices.get(i).edges().length
                    : 0;
        }
        return longs / STRIDE;
    }

    /** The round that finds a ring is often the widest, and the rest of its edges need not be looked at. */
    private void absorb(Side side, List<Probe> probes, List<Edges.Slice> slices) {
        var longer = new ObjectArrayList<Trail>();
        for (int i = 0; i < probes.size() && join.isEmpty(); i++) {
            if (probes.get(i).trail().heading == side.heading) {
                extend(side, probes.get(i).trail(), slices.get(i), longer);
            }
        }
        if (join.isPresent() || longer.isEmpty()) {
            return;
        }
        longer.removeIf(trail -> !side.isOfUse(trail));
        if (overflow == null) {
            side.admit(longer);
        } else {
            overflow.descent.admit(longer);
            overflow.descent.admit(side.twinsOf(longer));
        }
    }

    /** An edge becomes a trail only if that could go on, or ends where the opposite side has been. */
    private void extend(Side side, Trail trail, Edges.Slice slice, List<Trail> longer) {
        if (trail.legs == 0 && trail.stage == Trail.Stage.NEAR && !trail.isProbed()) {
            nearest.onFirstSlice(trail.heading, slice);
        }
        trail.onListed(slice);
        long[] edges = slice.edges();
        boolean mayGoOn = edges.length > 0 && side.mayGoOnAfter(trail);
        int before = longer.size();
        for (int at = 0; at < edges.length && join.isEmpty(); at += STRIDE) {
            if ((mayGoOn || opposite(side).hasReached(edges[at])) && trail.mayEnter(edges[at], scope)) {
                longer.add(trail.then(edges[at], edges[at + 1], edges[at + 2], edges[at + 3], scope));
                join = opposite(side).join(longer.getLast());
            }
        }
        if (schedule.budget() >= HARD_BUDGET) {
            refusalsLeft -= known.onListed(trail, longer.subList(before, longer.size()), scope, refusalsLeft);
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
