package ringwatch.tools.audit;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import ringwatch.base.model.Event;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.tools.oracle.Oracle;

/** An oracle that knows only a few of a cluster's events: some background, and after it some saved transfers. */
public final class Excerpt {
    private final Oracle oracle = new Oracle();
    private final boolean isGraded;

    /** The background takes the first positions, so the transfers move up by this much. */
    private final long shift;

    public Excerpt(Rules rules, Collection<? extends Event> background, Collection<Saved> transfers) {
        var events = new ArrayList<Event>(background);
        events.add(new Event.RulesChanged(rules, List.of(Rules.Field.values())));
        isGraded = rules.graded();
        shift = events.size();
        for (int i = 0; i < events.size(); i++) {
            oracle.add(new Saved(i + 1L, events.get(i)));
        }
        transfers.stream()
                .distinct()
                .sorted(Comparator.comparingLong(Saved::position))
                .forEach(saved -> oracle.add(new Saved(saved.position() + shift, saved.event())));
    }

    /** Those that hold whatever transfers it lacks. A further part can take a {@code pass_through} away. */
    public List<Reason> reasons(long position) {
        return oracle.reasons(position + shift).stream()
                .filter(reason -> reason != Reason.PASS_THROUGH)
                .toList();
    }

    /** It must have all of the payer's parts. */
    public boolean passesThrough(long position) {
        return oracle.earliestPass(position + shift).isPresent();
    }

    Optional<String> fault(long position, ShownAlert alert, long highestCited) {
        var evidence = alert.evidence(highestCited == 0 ? 0 : highestCited + shift);
        return oracle.fault(position + shift, isGraded && alert.weak() ? evidence.asWeak() : evidence);
    }
}
