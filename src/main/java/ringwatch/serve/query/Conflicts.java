package ringwatch.serve.query;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import ringwatch.base.model.Conflict;
import ringwatch.base.model.Event;
import ringwatch.base.model.Precondition;

/** Which of some events would undo a change that their sender has not seen, as of a position. */
public record Conflicts(long readAt, Map<Event, Conflict> byEvent) {
    /** Keeps this true until the events are saved. A rule is also held against others than itself. */
    public static Precondition unchangedSince(long readAt, List<Event> events) {
        return events.stream().anyMatch(Event.RulesChanged.class::isInstance)
                ? Precondition.at(readAt, new Precondition.Thing.AllRules())
                : Precondition.at(readAt);
    }

    public Optional<Conflict> of(Event event) {
        return Optional.ofNullable(byEvent.get(event));
    }
}
