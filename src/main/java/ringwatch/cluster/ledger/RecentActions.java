package ringwatch.cluster.ledger;

import java.util.ArrayDeque;
import java.util.stream.Stream;
import ringwatch.base.model.Action;
import ringwatch.base.model.Event;
import ringwatch.base.model.Saved;

/**
 * Analysts' last changes to cases and accounts, to rule on {@link Premise.Untouched}. Unlike the changes that
 * {@link Conditions} keeps, no import of flags pushes them out.
 */
final class RecentActions {
    static final int KEPT = 256;

    private final ArrayDeque<Saved> actions = new ArrayDeque<>();

    void note(Saved saved) {
        if (saved.event() instanceof Event.Acted(var action)
                && action.target() != Action.Target.TRANSFER
                && action.verb() != Action.Verb.NOTE) {
            actions.add(saved);
            if (actions.size() > KEPT) {
                actions.remove();
            }
        }
    }

    /** False also if it was read too long ago to tell. */
    boolean holds(Premise.Untouched premise) {
        var since = all().filter(saved -> saved.position() > premise.readAt()).toList();
        return since.size() < KEPT
                && since.stream()
                        .map(saved -> ((Event.Acted) saved.event()).action().subject())
                        .noneMatch(premise.subject()::equals);
    }

    Stream<Saved> all() {
        return actions.stream();
    }
}
