package ringwatch.pipeline.ingest;

import java.util.List;
import ringwatch.base.model.Event;
import ringwatch.base.model.Precondition;

/**
 * Events that get no decision, and may overwrite earlier ones: reference data, actions, rules, tokens, a retention.
 *
 * @param followsBarrier its node has passed a barrier since the request was read, as a query does
 */
public record Amendment(List<Event> events, Author author, Precondition precondition, boolean followsBarrier) {
    public Amendment(List<Event> events, Author author, Precondition precondition) {
        this(events, author, precondition, false);
    }

    public Amendment(List<Event> events, Author author) {
        this(events, author, Precondition.NONE);
    }
}
