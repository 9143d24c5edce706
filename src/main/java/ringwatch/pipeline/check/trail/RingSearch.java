package ringwatch.pipeline.check.trail;

import java.util.function.Predicate;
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
    private StringBuilder trace = X.TRACE ? new StringBuilder() : null; private int remote;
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
    public List<Probe> nextRound(int mostWork, Predicate<Trail> isCached) {
        var round = join.isEmpty() ? plannedRound(mostWork, isCached) : List.<Probe>of();
        join.ifPresent(ring -> known.learn(ring, scope, schedule.budget() >= HARD_BUDGET));
        if (X.TRACE) {
            if (join.isPresent() || round.isEmpty()) {
                if (remote >= 5) { var sb = new StringBuilder(); join.ifPresent(j -> j.legs().forEach(l -> sb.append(known.isBusy(Trail.root(Heading.FORWARD, new Scope(0,0,0,l.payer(),1,1,1,null))) ? "B" : "q").append(l.amount()/100).append("@").append((scope.time()-l.timeMicros())/86400_000_000L).append(' ')));
                System.out.println("TRACE a=" + scope.amount() / 100 + " remote " + remote + " found " + sb + trace); }
            } else {
                var m = new java.util.TreeMap<String,int[]>(); boolean rem = false;
                for (var p : round) { var t = p.trail(); boolean c = isCached.test(t); rem |= !c; var k = m.computeIfAbsent((t.heading == Heading.FORWARD ? "F" : "B") + t.legs + t.stage.name().toLowerCase().charAt(0) + (c ? "*" : "") + (t.isProbed() ? "+" : ""), _ -> new int[2]); k[0]++; k[1] += t.isProbed() ? Math.min(p.limit(), t.remaining()) : 0; }
                remote += rem ? 1 : 0;
                trace.append("\n   ").append(rem ? "R" : "L").append(" F ").append(forward.open.size()).append('/').append(forward.workLeft()).append(" B ").append(backward.open.size()).append('/').append(backward.workLeft()).append(" :");
                m.forEach((k, v) -> trace.append(' ').append(k).append('=').append(v[0]).append(v[1] > 0 ? "(" + v[1] + ")" : ""));
            }
        }
        return join.isEmpty() ? round : List.of();
    }

    @Override
    public void absorb(List<Probe> probes, List<Edges.Slice> slices) {
        if (X.SIFT && overflow == null) {
            long ahead = edgesFor(forward, probes, slices);
            long behind = edgesFor(backward, probes, slices);
            var first = ahead <= behind ? forward : backward;
            var second = opposite(first);
            absorb(first, Math.min(ahead, behind), probes, slices);
            if (join.isEmpty()) {
                if (first.open.size() <= Math.max(ahead, behind)) {
                    second.heed(first.bounds());
                }
                absorb(second, Math.max(ahead, behind), probes, slices);
            }
            return;
        }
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
    public Heading thinSide(List<Probe> round) {
        if (X.SPLIT == 0 || overflow != null || !schedule.isCarriedOut()) return null;
        var thin = forward.workLeft() <= backward.workLeft() ? forward : backward;
        int own = 0;
        for (var p : round) own += p.trail().heading == thin.heading ? 1 : 0;
        return own > 0 && round.size() - own >= X.SPLIT && thin.workLeft() <= X.THIN ? thin.heading : null;
    }

    @Override
    public boolean isDecided() {
        return join.isPresent() || !narrowSides();
    }

    @Override
    public List<Probe> nextOf(Heading thin) {
        var side = thin == Heading.FORWARD ? forward : backward;
        if (side.workLeft() > X.THIN) return List.of();
        return side.open.stream().map(t -> Probe.of(t, 2 * Probe.workLeft(t))).toList();
    }

    @Override
    public long workLeft() {
        return overflow != null ? overflow.descent.workLeft() : Math.min(forward.workLeft(), backward.workLeft());
    }

    @Override
    public Optional<List<Leg>> witness() {
        return join.map(Join::legs);
    }

    private List<Probe> plannedRound(int mostWork, Predicate<Trail> isCached) {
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
        if (schedule.plan(forward, backward, known, isCached)) {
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

    private static int edgesFor(Side side, List<Probe> probes, List<Edges.Slice> slices) {
        int longs = 0;
        for (int i = 0; i < probes.size(); i++) {
            longs += probes.get(i).trail().heading == side.heading ? slices.get(i).edges().length : 0;
        }
        return longs / Edges.Slice.STRIDE;
    }

    private void absorb(Side side, long edges, List<Probe> probes, List<Edges.Slice> slices) {
        var opposite = opposite(side);
        var longer = new ObjectArrayList<Trail>();
        for (int i = 0; i < probes.size() && join.isEmpty(); i++) {
            var trail = probes.get(i).trail();
            if (trail.heading != side.heading) {
                continue;
            }
            trail.onListed(slices.get(i));
            long[] found = slices.get(i).edges();
            boolean mayGoOn = found.length > 0 && side.mayGoOnAfter(trail);
            int before = longer.size();
            for (int at = 0; at < found.length && join.isEmpty(); at += Edges.Slice.STRIDE) {
                if ((mayGoOn || opposite.hasReached(found[at])) && trail.mayEnter(found[at], scope)) {
                    var next = trail.then(found[at], found[at + 1], found[at + 2], found[at + 3], scope);
                    join = opposite.join(next);
                    longer.add(next);
                }
            }
            if (schedule.budget() >= HARD_BUDGET) {
                refusalsLeft -= known.onListed(trail, longer.subList(before, longer.size()), scope, refusalsLeft);
            }
        }
        if (join.isEmpty() && !longer.isEmpty()) {
            side.admitAllowed(longer);
        }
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
