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
    private int legsWanted;
    private Descent descent;

    /** The judged transfer counts among the {@code minLegs}. */
    ChainSearch(Scope scope, int minLegs, long maxTrails) {
        this.scope = scope;
        this.maxTrails = maxTrails;
        this.legsWanted = minLegs - 1;
        this.descent = descentFrom(Trail.root(Heading.BACKWARD, scope));
    }

    @Override
    public List<Probe> nextRound() {
        return legsWanted < Rules.MAX_LEGS ? descent.nextRound(_ -> true) : List.of();
    }

    @Override
    public void absorb(List<Probe> probes, List<Edges.Slice> slices) {
        var longer = new ArrayList<Trail>();
        for (int i = 0; i < probes.size(); i++) {
            probes.get(i).extend(slices.get(i), scope, longer);
        }
        longer.removeIf(trail -> trail.account == scope.payee());
        if (!longer.isEmpty() && longer.getFirst().legs == legsWanted) {
            found = longer.getFirst();
            legsWanted++;
            descent = descentFrom(found);
        } else {
            descent.admit(longer);
        }
    }

    @Override
    public Optional<List<Leg>> witness() {
        return Optional.ofNullable(found).map(Trail::path);
    }

    private Descent descentFrom(Trail start) {
        return new Descent(List.of(start), new Arrivals(new Dominance(legsWanted, false)), maxTrails);
    }
}
