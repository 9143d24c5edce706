package ringwatch.check.trail;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import ringwatch.graph.Edges;
import ringwatch.model.Rules;

/** Looks for a chain of enough legs that ends in the judged transfer, and then traces that one back as far as it goes. */
final class ChainSearch implements Search {
    private final Scope scope;
    private final long maxTrails;
    private @Nullable Trail found;
    private Attempt attempt;

    /** The search for some trail of {@code legs} legs that goes on from a given one. */
    private record Attempt(int legs, Descent descent, Arrivals arrivals) {
        static Attempt of(int legs, Descent descent) {
            return new Attempt(legs, descent, new Arrivals(new Dominance(legs, false)));
        }

        static Attempt from(Trail start, int legs) {
            var descent = new Descent();
            if (legs < Rules.MAX_LEGS) {
                descent.add(start);
            }
            return of(legs, descent);
        }
    }

    /** The judged transfer counts among the {@code minLegs}. */
    ChainSearch(Scope scope, int minLegs, long maxTrails) {
        this.scope = scope;
        this.maxTrails = maxTrails;
        this.attempt = Attempt.from(Trail.root(Heading.BACKWARD, scope), minLegs - 1);
    }

    @Override
    public List<Probe> nextRound() {
        return attempt.descent.nextRound(_ -> true);
    }

    @Override
    public void absorb(List<Probe> probes, List<Edges.Slice> slices) {
        var longer = new ArrayList<Trail>();
        for (int i = 0; i < probes.size(); i++) {
            probes.get(i).extend(slices.get(i), scope, longer);
        }
        longer.removeIf(trail -> trail.account == scope.payee());
        if (!longer.isEmpty() && longer.getFirst().legs == attempt.legs) {
            found = longer.getFirst();
            attempt = Attempt.from(found, found.legs + 1);
            return;
        }
        if (attempt.arrivals.size() > maxTrails) {
            // Forgetting where trails have been costs time, never an answer.
            attempt = Attempt.of(attempt.legs, attempt.descent);
        }
        attempt.arrivals.admit(longer);
        longer.forEach(attempt.descent::add);
    }

    @Override
    public Optional<long[]> witness() {
        return Optional.ofNullable(found).map(Trail::refs);
    }
}
