package ringwatch.pipeline.ingest;

import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;
import ringwatch.cluster.ledger.Premise;

/**
 * Events that get no decision, and may overwrite earlier ones: reference data, actions, rules, tokens, a retention.
 */
public record Amendment(
        List<Event> events, Author author, @Nullable Premise premise) {
    public Amendment(List<Event> events, Author author) {
        this(events, author, null);
    }
}
