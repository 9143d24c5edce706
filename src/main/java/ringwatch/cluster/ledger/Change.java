package ringwatch.cluster.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Alert;
import ringwatch.base.model.Row;
import ringwatch.base.model.Rules;
import ringwatch.base.model.Saved;
import ringwatch.base.model.SignedChange;

/** What an entry meant, once the ledger has set aside all that was repeated or stale. */
public sealed interface Change
        permits Change.Accepted,
                Change.OutOfTurn,
                Change.Lapsed,
                Change.Signed,
                Change.Reported,
                Change.Opened,
                Change.Announced,
                Rows,
                Alerted,
                Change.Placed,
                Change.Trimmed {
    /**
     * Batches counted, and these are their events in order. A batch has none if it was empty, or a chunk that was saved before.
     *
     * @param senders of each batch, as are the sequences and the sizes
     * @param unstamped why live transfers without a time were left out. They are not saved, now or ever
     */
    record Accepted(
            long[] senders, long[] sequences, int[] sizes, SavedEvents events, Stamps.@Nullable Refusal unstamped)
            implements Change {
        public Accepted(BatchId id, SavedEvents events) {
            this(new long[] {id.sender()}, new long[] {id.sequence()}, new int[] {events.size()}, events, null);
        }
    }

    /** A batch came before one that its sender had sent earlier, which is therefore lost. Neither is saved. */
    record OutOfTurn(BatchId id) implements Change {}

    /** A batch came in its turn, but its permit or its precondition no longer held. It is not saved, now or ever. */
    record Lapsed(BatchId id) implements Change {}

    /** Who made the changes that were just accepted, and the rules before them. */
    record Signed(List<SignedChange> changes, Rules before) implements Change {}

    /** A report of fraud has raised its alert. */
    record Reported(Alert alert, int format) implements Change {}

    /** An analyst has opened a case from the weak alert with this number. */
    record Opened(long position, long alert) implements Change {}

    /** A notice covered more: these events, leaving out the void ones. */
    record Announced(long through, long[] voids, List<Saved> events) implements Change {}

    /** One of the {@link Rows}, at its place in the feed of decisions. */
    record Decided(long number, Row row) {}

    /** The placement changed when the last event saved was at this position. */
    record Placed(Placement placement, long lastPosition) implements Change {}

    record Trimmed(long throughIndex) implements Change {}
}
