package ringwatch.serve.casework;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.base.model.PaymentOutcome.Kind;
import ringwatch.pipeline.sink.Movement;
import ringwatch.pipeline.sink.OutcomeSink;

/** A payment's outcomes, oldest first. Each was saved on the precondition that it agrees with those before it. */
public record OutcomeHistory(List<OutcomeSink.Told> entries) {
    /** What has become of it. A return that stands says more than all else, in whichever order they came. */
    public Optional<Kind> kind() {
        return returnedMinor() > 0
                ? Optional.of(Kind.RETURNED)
                : entries.stream().map(told -> told.outcome().kind()).max(Comparator.naturalOrder());
    }

    public OutcomeHistory with(OutcomeSink.Told next) {
        return new OutcomeHistory(
                Stream.concat(entries.stream(), Stream.of(next)).toList());
    }

    /** Of the returns that stand. */
    public long returnedMinor() {
        return entries.stream()
                .mapToLong(told -> told.outcome().returnedMinor())
                .sum();
    }

    /** Its rejection, or the return that made it whole, as long as that holds. */
    public Optional<OutcomeSink.Told> undoing() {
        return entries.reversed().stream()
                .filter(told -> told.outcome().undoes())
                .findFirst()
                .filter(_ -> Movement.of(entries, null, true) == Movement.UNDONE);
    }

    /** With those that were taken back. */
    List<PaymentOutcome> returns() {
        return entries.stream()
                .map(OutcomeSink.Told::outcome)
                .filter(outcome -> outcome.kind() == Kind.RETURNED)
                .toList();
    }

    /** Nothing for any other outcome than a return that was taken back. */
    Optional<OutcomeSink.Told> rejectionOf(PaymentOutcome earlier) {
        return entries.stream()
                .filter(told -> earlier.kind() == Kind.RETURNED
                        && told.outcome().kind() == Kind.RETURN_REJECTED
                        && told.outcome().returnId().equals(earlier.returnId())
                        && told.outcome().message() == earlier.message())
                .findFirst();
    }
}
