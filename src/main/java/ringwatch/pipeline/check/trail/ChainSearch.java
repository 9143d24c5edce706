package ringwatch.pipeline.check.trail;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Rules;
import ringwatch.store.Edges;

/**
 * Looks for chains of enough legs that end in the judged transfer. It then traces a few of them back side by side, and
 * cites the first that cannot be extended, because every further leg costs a round.
 */
final class ChainSearch implements Search {
    private static final int TRACED_AT_ONCE = 8;

    private final Scope scope;
    private final int legsWanted;
    private final Descent descent;

    /** Chains of one length that are long enough. */
    private List<Trail> traced = List.of();

    private @Nullable Trail found;

    /** The judged transfer counts among the {@code minLegs}. */
    ChainSearch(Scope scope, int minLegs, long maxTrails) {
        this.scope = scope;
        this.legsWanted = minLegs - 1;
        this.descent = new Descent(
                List.of(Trail.root(Heading.BACKWARD, scope)),
                new Arrivals(new Dominance(legsWanted, false)),
                maxTrails);
    }

    @Override
    public List<Probe> nextRound(int mostWork, Predicate<Trail> isCached) {
        if (traced.isEmpty()) {
            return descent.nextRound(mostWork, _ -> true);
        }
        found = traced.stream()
                .filter(trail -> trail.legs + 1 == Rules.MAX_LEGS || !trail.isOpen())
                .findFirst()
                .orElse(null);
        return found != null
                ? List.of()
                : traced.stream().map(trail -> Probe.of(trail, Probe.MAX_LIMIT)).toList();
    }

    @Override
    public void absorb(List<Probe> probes, List<Edges.Slice> slices) {
        var longer = new ArrayList<Trail>();
        for (int i = 0; i < probes.size(); i++) {
            var trail = probes.get(i).trail();
            var next = new ArrayList<Trail>();
            probes.get(i).extend(slices.get(i), scope, next);
            next.removeIf(step -> step.account == scope.payee());
            if (trail.legs >= legsWanted && next.isEmpty() && !trail.isOpen()) {
                traced = List.of(trail);
                return;
            }
            longer.addAll(next);
        }
        if (!longer.isEmpty() && longer.getFirst().legs >= legsWanted) {
            traced = longer.subList(0, Math.min(longer.size(), TRACED_AT_ONCE));
        } else {
            descent.admit(longer);
        }
    }

    @Override
    public long workLeft() {
        return descent.workLeft();
    }

    @Override
    public boolean isExhausted() {
        return traced.isEmpty() && descent.isExhausted();
    }

    @Override
    public Optional<List<Leg>> witness() {
        return Optional.ofNullable(found).map(Trail::path);
    }
}
