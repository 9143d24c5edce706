package ringwatch.serve.casework;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.PaymentOutcome.Kind;
import ringwatch.base.model.Since;
import ringwatch.pipeline.sink.OutcomeSink;
import ringwatch.pipeline.sink.Tally;
import ringwatch.store.Facts;

/**
 * A payment's outcomes, oldest first. Each was saved on the precondition that it agrees with those before it.
 *
 * @param ofEarlier what those before the entries add up to. Null if the entries are all
 */
public record OutcomeHistory(
        List<OutcomeSink.Told> entries, @Since(7) @Nullable Tally ofEarlier) {
    /** Files are read by the thousand, so each lists only its last outcomes. No transfer has more before format 7. */
    static final int MOST_IN_A_FILE = 210;

    static OutcomeHistory read(Facts facts, int shard, long transferPosition, long through, int most) {
        var last = new ArrayDeque<OutcomeSink.Told>(0);
        var earlier = new @Nullable Tally[1];
        OutcomeSink.scan(facts, shard, transferPosition, through, told -> {
            last.add(told);
            if (last.size() > most) {
                earlier[0] = orNone(earlier[0]).with(last.remove().outcome());
            }
        });
        return new OutcomeHistory(List.copyOf(last), earlier[0]);
    }

    public boolean listsAll() {
        return ofEarlier == null;
    }

    public Tally tally() {
        var sum = orNone(ofEarlier);
        for (var told : entries) {
            sum = sum.with(told.outcome());
        }
        return sum;
    }

    /** Those that a check at a position saw. */
    OutcomeHistory before(long position) {
        return new OutcomeHistory(
                entries.stream().filter(told -> told.position() < position).toList(), ofEarlier);
    }

    /** The outcome that its money follows from, if any. A return that stands says more than a settlement. */
    public Optional<Kind> standingKind() {
        var sum = tally();
        return sum.returnedMinor() > 0
                ? Optional.of(Kind.RETURNED)
                : Optional.of(sum.isRejected() ? Kind.REJECTED : Kind.SETTLED).filter(_ -> sum.isFinal());
    }

    /** The same, or else that all its returns were taken back. */
    public Optional<Kind> kind() {
        return standingKind().or(() -> Optional.of(Kind.RETURN_REJECTED).filter(_ -> !entries.isEmpty()));
    }

    public OutcomeHistory with(OutcomeSink.Told next) {
        return new OutcomeHistory(
                Stream.concat(entries.stream(), Stream.of(next)).toList(), ofEarlier);
    }

    /** With those that were taken back. */
    Stream<PaymentOutcome> returns() {
        return entries.stream().map(OutcomeSink.Told::outcome).filter(outcome -> outcome.kind() == Kind.RETURNED);
    }

    /** Nothing for any other outcome than a return that was taken back. */
    Optional<OutcomeSink.Told> rejectionOf(PaymentOutcome earlier) {
        return entries.stream()
                .filter(told -> earlier.kind() == Kind.RETURNED
                        && told.outcome().kind() == Kind.RETURN_REJECTED
                        && told.outcome().isOfSameReturn(earlier))
                .findFirst();
    }

    private static Tally orNone(@Nullable Tally tally) {
        return tally == null ? Tally.NONE : tally;
    }
}
