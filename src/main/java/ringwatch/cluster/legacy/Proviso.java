package ringwatch.cluster.legacy;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Precondition;
import ringwatch.base.model.Precondition.Thing;
import ringwatch.base.model.Retention;

/**
 * The expiry, the token and the precondition of a batch of format 3.
 *
 * @param since the read position of what the batch writes
 */
public record Proviso(
        long term,
        long untilMicros,
        long since,
        @Nullable String tokenHash,
        @Nullable Premise premise) {
    /** The predicate judges a precondition of a batch that writes nothing. */
    public boolean premiseHolds(Retention inForce, Predicate<Precondition> holds) {
        return switch (premise) {
            case null -> true;
            case Premise.RetentionIs(var retention) -> retention.equals(inForce);
            case Premise.Untouched(var subject, long readAt) ->
                holds.test(Precondition.at(readAt, new Thing.CaseWork(subject), new Thing.Flags(subject)));
        };
    }
}
