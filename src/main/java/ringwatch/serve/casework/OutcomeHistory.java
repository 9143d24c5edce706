package ringwatch.serve.casework;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import ringwatch.base.model.PaymentOutcome;
import ringwatch.pipeline.sink.OutcomeSink;

/** A payment's outcomes, oldest first. Each was saved on the precondition that it agrees with those before it. */
public record OutcomeHistory(List<OutcomeSink.Told> entries) {
    /** What has become of it. A return says more than a settlement, in whichever order they came. */
    public Optional<PaymentOutcome.Kind> kind() {
        return entries.stream().map(told -> told.outcome().kind()).max(Comparator.naturalOrder());
    }

    public OutcomeHistory with(OutcomeSink.Told next) {
        return new OutcomeHistory(
                Stream.concat(entries.stream(), Stream.of(next)).toList());
    }

    public long returnedMinor() {
        return entries.stream().mapToLong(told -> told.outcome().amountMinor()).sum();
    }

    /** Its rejection, or the return that made it whole. */
    public Optional<OutcomeSink.Told> undoing() {
        return entries.stream().filter(told -> told.outcome().undoes()).findFirst();
    }
}
