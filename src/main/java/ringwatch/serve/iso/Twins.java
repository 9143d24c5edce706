package ringwatch.serve.iso;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.model.Name;
import ringwatch.base.model.Resend.Stretch;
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

    /**
     * @param needsKey a saved transfer with no key could be an earlier payment's
     * @param keylessTimes those that an earlier release may have saved it with in place of its own
     */
    record Place(
            int earlierTwins, boolean needsKey, @Nullable Stretch keylessTimes) {
        static final Place FIRST = new Place(0, false, null);
    }

    private final EventParser parser;
    private final IntPredicate mayRecur;
    private final Map<Likeness, Integer> counts = new HashMap<>();
    private final Map<UnderUetr, Place> originals = new HashMap<>();

    /** Stretches of time that do not overlap, each from its first microsecond to its last. */
    private final Map<Values, NavigableMap<Long, Long>> claims = new HashMap<>();

    /** @param mayRecur is asked once for each payment, with a hash of its values. One that it denies is not remembered */
    Twins(EventParser parser, IntPredicate mayRecur) {
        this.parser = parser;
        this.mayRecur = mayRecur;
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
        if (!mayRecur.test(values.hashCode())) {
            return transaction.at(claim(0, new TreeMap<>(), transaction, it));
        }
        if (!transaction.hasUetr()) {
            return transaction.at(nextPlace(likeness, transaction, it));
        }
        var copy = new UnderUetr(likeness, transaction.parts().get(Part.TRANSACTION_ID));
        return transaction.at(originals.computeIfAbsent(copy, _ -> nextPlace(likeness, transaction, it)));
    }

    private Place nextPlace(Likeness likeness, Transaction transaction, Transfer it) {
        int earlierTwins = counts.merge(likeness, 1, Integer::sum) - 1;
        return claim(earlierTwins, claims.computeIfAbsent(likeness.values, _ -> new TreeMap<>()), transaction, it);
    }

    /** Takes the times that its first transfer may have, unless an earlier payment has one of them. */
    private Place claim(int earlierTwins, NavigableMap<Long, Long> taken, Transaction transaction, Transfer it) {
        var own = new Stretch(it.earliestFirstMicros(), it.latestFirstMicros());
        if (!isFree(own, taken)) {
            return new Place(earlierTwins, true, null);
        }
        var misread = transaction
                .asMisread()
                .flatMap(old -> misreadTimes(old, it.timeMicros()))
                .filter(times -> isFree(times, taken))
                .orElse(null);
        if (misread != null) {
            taken.put(misread.firstMicros(), misread.lastMicros());
        }
        // With a misread time, its own stretch is a single microsecond.
        if (misread == null || !misread.includes(own.firstMicros())) {
            taken.put(own.firstMicros(), own.lastMicros());
        }
        return new Place(earlierTwins, false, misread);
    }

    /**
     * The times that it would match with no time of its own, less those of other messages that were made before it was accepted.
     * Those held another payment.
     */
    private Optional<Stretch> misreadTimes(Transaction misread, long acceptedMicros) {
        return parser.transferWithAnyNames(misread, "")
                .filter(old -> !old.stamped())
                .map(old -> {
                    long createdMicros = old.timeMicros() - misread.offsetMicros();
                    return new Stretch(
                            Math.max(old.earliestFirstMicros(), Math.min(acceptedMicros, createdMicros)),
                            Math.min(old.latestFirstMicros(), Transfer.MAX_TIME_MICROS));
                });
    }

    private static boolean isFree(Stretch times, NavigableMap<Long, Long> taken) {
        var before = taken.floorEntry(times.lastMicros());
        return before == null || before.getValue() < times.firstMicros();
    }
}
