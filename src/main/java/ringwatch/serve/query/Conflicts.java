package ringwatch.serve.query;

import java.util.Map;
import java.util.Optional;
import ringwatch.base.model.Conflict;
import ringwatch.base.model.Event;

/** Which of some events would undo a change that their sender has not seen, as of a position. */
public record Conflicts(long readAt, Map<Event, Conflict> byEvent) {
    public Optional<Conflict> of(Event event) {
        return Optional.ofNullable(byEvent.get(event));
    }
}
