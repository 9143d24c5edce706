package ringwatch.pipeline.check.trail;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Rules;
import ringwatch.pipeline.check.trail.Trail.Stage;

/** A forward and a backward trail that end at one account and, with the judged transfer, make a ring. */
record Join(Trail forward, Trail backward) {
    /** Tries a trail against each of the opposite trails that {@code first} leads to. */
    static Optional<Join> find(Trail trail, @Nullable Trail first, Scope scope) {
        for (var other = first; other != null; other = other.sameAccount) {
            var join = of(trail, other, scope);
            if (join.isPresent()) {
                return join;
            }
        }
        return Optional.empty();
    }

    /** For two trails of opposite headings that end at one account. */
    static Optional<Join> of(Trail trail, Trail other, Scope scope) {
        if (!fit(trail, other, scope) || !shareOnlyTheirEnd(trail, other)) {
            return Optional.empty();
        }
        return Optional.of(trail.heading == Heading.FORWARD ? new Join(trail, other) : new Join(other, trail));
    }

    /** The ring's other legs, from the judged transfer's payee round to its payer. */
    List<Leg> legs() {
        var legs = new ArrayList<>(forward.path());
        legs.addAll(backward.path());
        return legs;
    }

    private static boolean fit(Trail a, Trail b, Scope scope) {
        int legs = a.legs + b.legs + 1;
        // The two trail times have opposite signs, so this is the forward leg's time less the backward leg's.
        long lead = a.time + b.time;
        if (legs < Rules.MIN_RING_LEGS || legs > Rules.MAX_LEGS) {
            return false;
        } else if (a.stage == b.stage) {
            return a.stage == Stage.NEAR && lead <= scope.window();
        }
        return lead < 0 && b.amount >= a.heading.least(a.amount) && b.amount <= a.heading.most(a.amount);
    }

    private static boolean shareOnlyTheirEnd(Trail a, Trail b) {
        for (var step = a.parent; step != null; step = step.parent) {
            if (step.account != a.account && b.visits(step.account)) {
                return false;
            }
        }
        return true;
    }
}
