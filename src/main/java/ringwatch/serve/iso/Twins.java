package ringwatch.serve.iso;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;

/**
 * Counts the payments of one message that only their place tells apart. A {@code TxId} may be a shop's fixed code, so those are
 * several payments, and each needs a resend key of its own. Others do not count: correcting or dropping them must change no key.
 *
 * <p>A transfer that was saved with no key fits all payments that differ only in theirs. It is the first one's.
 */
final class Twins {
    /** All that a resend must repeat exactly, but for its key. */
    private record Likeness(
            Name id,
            Name payer,
            Name payee,
            long amountMinor,
            long writtenMicros,
            @Nullable String country,
            boolean isValid) {}

    private record Keyed(Likeness likeness, String key) {}

    private final EventParser parser;
    private final Map<Likeness, String> firstKeys = new HashMap<>();
    private final Map<Keyed, Integer> counts = new HashMap<>();

    Twins(EventParser parser) {
        this.parser = parser;
    }

    /** Takes the message's transactions in order. */
    Transaction toldApart(Transaction transaction) {
        try {
            return toldApart(transaction, parser.transfer(transaction), true);
        } catch (BadInput _) {
            // It takes no id, but an earlier release may have saved it.
            return parser.transferWithAnyNames(transaction, "")
                    .map(it -> toldApart(transaction, it, false))
                    .orElse(transaction);
        }
    }

    private Transaction toldApart(Transaction transaction, Transfer it, boolean isValid) {
        var key = transaction.get(EventParser.RESEND_KEY);
        if (key == null) {
            return transaction;
        }
        long writtenMicros = it.stamped() ? 0 : it.timeMicros() - transaction.offsetMicros();
        var likeness = new Likeness(
                it.id(), it.payer(), it.payee(), it.amountMinor(), writtenMicros, it.payeeCountry(), isValid);
        int earlier = transaction.isNamedByTxId() ? counts.merge(new Keyed(likeness, key), 1, Integer::sum) - 1 : 0;
        return transaction.afterTwins(
                earlier,
                earlier > 0 || !firstKeys.computeIfAbsent(likeness, _ -> key).equals(key));
    }
}
