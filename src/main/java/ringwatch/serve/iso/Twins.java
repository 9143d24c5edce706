package ringwatch.serve.iso;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.model.Name;

/**
 * Counts the payments of one message that only their place tells apart. A {@code TxId} may be a shop's fixed code, so those are
 * several payments, and each needs a resend key of its own. Others do not count: correcting or dropping them must change no key.
 */
final class Twins {
    /** All that a resend must repeat exactly. */
    private record Likeness(
            Name id,
            Name payer,
            Name payee,
            long amountMinor,
            long writtenMicros,
            @Nullable String countryAndKey) {}

    private final EventParser parser;
    private final Map<Likeness, Integer> counts = new HashMap<>();

    Twins(EventParser parser) {
        this.parser = parser;
    }

    /** Takes the message's transactions in order. */
    Transaction toldApart(Transaction transaction) {
        try {
            if (!transaction.isNamedByTxId()) {
                return transaction;
            }
            var it = parser.transfer(transaction);
            long writtenMicros = it.stamped() ? 0 : it.timeMicros() - transaction.offsetMicros();
            var likeness =
                    new Likeness(it.id(), it.payer(), it.payee(), it.amountMinor(), writtenMicros, it.countryAndKey());
            return transaction.afterTwins(counts.merge(likeness, 1, Integer::sum) - 1);
        } catch (BadInput _) {
            // It is refused by whoever reads it next, and takes no id.
            return transaction;
        }
    }
}
