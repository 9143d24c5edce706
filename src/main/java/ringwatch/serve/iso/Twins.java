package ringwatch.serve.iso;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;

/**
 * Sees to it that no saved transfer answers two payments of one message. A {@code TxId} may be a shop's fixed code, so equal
 * transactions are several payments, and each needs a resend key of its own. Only exact copies under a UETR are one.
 *
 * <p>Twins are those that only their place tells apart. Others do not count: correcting or dropping them must change no key.
 *
 * <p>A transfer that was saved with no key fits every payment whose values it has and whose times include its own. So of
 * payments whose times overlap, only the first may match such a transfer.
 */
final class Twins {
    /** All that a resend must repeat exactly, but for its time and key. */
    private record Values(
            Name id,
            Name payer,
            Name payee,
            long amountMinor,
            @Nullable String country) {}

    /** Equal for twins. The key says whether there is an own time. */
    private record Likeness(Values values, long ownMicros, String key, boolean isValid) {}

    private record UnderUetr(Likeness likeness, @Nullable String txId) {}

    /** @param needsKey a saved transfer with no key could be an earlier payment's */
    record Place(int earlierTwins, boolean needsKey) {
        static final Place FIRST = new Place(0, false);
    }

    private final EventParser parser;
    private final Map<Likeness, Integer> counts = new HashMap<>();
    private final Map<UnderUetr, Place> originals = new HashMap<>();

    /** Stretches of time that do not overlap, each from its first microsecond to its last. */
    private final Map<Values, TreeMap<Long, Long>> claims = new HashMap<>();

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
        var values = new Values(it.id(), it.payer(), it.payee(), it.amountMinor(), it.payeeCountry());
        long ownMicros = transaction.hasOwnTime() ? it.timeMicros() : 0;
        var likeness = new Likeness(values, ownMicros, transaction.resendKey(), isValid);
        if (!transaction.hasUetr()) {
            return transaction.at(nextPlace(likeness, it));
        }
        var copy = new UnderUetr(likeness, transaction.parts().get(Part.TRANSACTION_ID));
        return transaction.at(originals.computeIfAbsent(copy, _ -> nextPlace(likeness, it)));
    }

    private Place nextPlace(Likeness likeness, Transfer it) {
        return new Place(counts.merge(likeness, 1, Integer::sum) - 1, !claimTimes(likeness.values, it));
    }

    /** Takes the times that its first transfer may have, unless an earlier payment has one of them. */
    private boolean claimTimes(Values values, Transfer it) {
        var taken = claims.computeIfAbsent(values, _ -> new TreeMap<>());
        var before = taken.floorEntry(it.latestFirstMicros());
        if (before != null && before.getValue() >= it.earliestFirstMicros()) {
            return false;
        }
        taken.put(it.earliestFirstMicros(), it.latestFirstMicros());
        return true;
    }
}
