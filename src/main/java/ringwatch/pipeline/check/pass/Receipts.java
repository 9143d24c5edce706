package ringwatch.pipeline.check.pass;

import java.util.List;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Subject;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Question;
import ringwatch.pipeline.check.grade.Description;
import ringwatch.pipeline.check.grade.Twins;
import ringwatch.store.Direction;
import ringwatch.store.Edge;
import ringwatch.store.Edges;
import ringwatch.store.Selection;
import ringwatch.store.reference.ReferenceData;

/** Asks for an account's receipts of some size in a span of time, which may be empty, and for what is known of the account. */
@WireId(451)
record Receipts(Name account, long minAmount, long minTime, long maxTime, long forgottenThrough, long position)
        implements Question<Receipts.Found> {
    record Found(
            List<Edge> edges, boolean isExempt, @Nullable String country) {
        /** Whatever their twins. */
        boolean areTooMany() {
            return edges.size() > Parts.MOST && Twins.leastPayments(edges) > Parts.MOST;
        }
    }

    /** From {@code busy_window} before a transfer. */
    static Receipts before(Transfer transfer, Subject subject, Name account, long minAmount, long maxTime) {
        long minTime =
                Math.max(0, transfer.timeMicros() - subject.policy().rules().busyWindowMicros());
        return new Receipts(account, minAmount, minTime, maxTime, subject.forgottenThrough(), subject.position());
    }

    Found in(Keys keys, Edges edges, ReferenceData reference) {
        var description = Description.of(account, position, reference);
        var band =
                new Edges.Band(keys.key(account), Direction.IN, minAmount, Transfer.MAX_AMOUNT_MINOR, minTime, maxTime);
        return new Found(
                maxTime < minTime
                        ? List.of()
                        : Twins.enoughFor(
                                Parts.MOST + 1,
                                most -> edges.select(
                                        new Selection(band, Selection.Order.ANY, most, forgottenThrough), position)),
                description.exempt(),
                description.country());
    }
}
