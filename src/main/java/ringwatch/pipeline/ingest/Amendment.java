package ringwatch.pipeline.ingest;

import java.util.List;
import ringwatch.base.model.Event;
import ringwatch.base.model.Precondition;

/** Events that get no decision, and may overwrite earlier ones: reference data, actions, rules, tokens, a retention. */
public record Amendment(List<Event> events, Author author, Precondition precondition) {
    public Amendment(List<Event> events, Author author) {
        this(events, author, Precondition.NONE);
    }
}
