package ringwatch.ledger;

import java.util.List;
import ringwatch.model.Alert;
import ringwatch.model.Row;
import ringwatch.model.Saved;
import ringwatch.model.Subject;

/** What an entry meant, once the ledger has set aside all that was repeated or stale. */
public sealed interface Change {
    /** A batch counted. It has no events if it was empty, or a chunk that was saved before. */
    record Accepted(BatchId id, SavedEvents events) implements Change {}

    /** A batch came before one that its sender had sent earlier, which is therefore lost. Neither is saved. */
    record OutOfTurn(BatchId id) implements Change {}

    /** A notice covered more: these events, leaving out the void ones, among them these transfers to judge. */
    record Announced(long through, long[] voids, List<Saved> events, List<Subject> subjects) implements Change {}

    /** An announced transfer has its row, at this place in the feed of decisions. */
    record Decided(long number, Row row) implements Change {}

    record Alerted(Alert alert) implements Change {}

    /** The placement changed when the last event saved was at this position. */
    record Placed(Placement placement, long lastPosition) implements Change {}

    record Trimmed(long throughIndex) implements Change {}
}
