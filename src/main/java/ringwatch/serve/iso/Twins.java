package ringwatch.serve.iso;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.EventParser;
import ringwatch.base.legacy.EarlierTransfers;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;

/**
 * Sees to it that no saved transfer answers two payments of one message. A {@code TxId} may be a shop's fixed code, so equal
 * transactions are several payments, and each needs a fingerprint of its own. Only exact copies under a UETR are one.
 *
 * <p>Twins are those that only their place tells apart. Others do not count: correcting or dropping them must change no fingerprint.
 */
final class Twins {
    // These stand for a time, in a payment that has none of its own.
    private static final long ANY_TIME = -1;
    private static final long MESSAGES_TIME = -2;

    private record Values(
            String id,
            Name payer,
            Name payee,
            long amountMinor,
            @Nullable String country) {
        Values(String id, Transfer it) {
            this(id, it.payer(), it.payee(), it.amountMinor(), it.payeeCountry());
        }
    }

    /** Equal for twins. The key says whether there is an own time. */
    private record Likeness(Values values, long ownMicros, String key, boolean isValid) {}

    private record UnderUetr(Likeness likeness, @Nullable String txId) {}

    /**
     * @param followsItsLike a saved transfer with no key that fits this payment could be an earlier one of the message
     * @param followsIfMisread likewise, for one that fits it {@linkplain Transaction#asMisread as misread}
     */
    record Place(int earlierTwins, boolean followsItsLike, boolean followsIfMisread) {
        static final Place FIRST = new Place(0, false, false);
    }

    private final EventParser parser;
    private final IntPredicate mayRecur;
    private final Map<Likeness, Integer> counts = new HashMap<>();
    private final Map<UnderUetr, Place> originals = new HashMap<>();
    private final Map<Values, Set<Long>> times = new HashMap<>();

    /** @param mayRecur is given a hash of each payment's values. One that it denies is not remembered */
    Twins(EventParser parser, IntPredicate mayRecur) {
        this.parser = parser;
        this.mayRecur = mayRecur;
    }

    /** Takes the message's transactions in order. */
    Transaction toldApart(Transaction transaction) {
        try {
            return transaction.at(placeOf(transaction, parser.transfer(transaction), true));
        } catch (BadInput _) {
            // It takes no id, but an earlier release may have saved it.
            return parser.transferWithAnyNames(transaction, "")
                    .map(it -> transaction.at(placeOf(transaction, it, false)))
                    .orElse(transaction);
        }
    }

    private Place placeOf(Transaction transaction, Transfer it, boolean isValid) {
        var values = new Values(transaction.id(), it);
        // Payments with one filler have ids of their own now, but an earlier release saved one of them under the
        // filler.
        var former = transaction.uetr() == null ? new Values(transaction.formerId(), it) : values;
        boolean recurs = mayRecur.test(values.hashCode());
        boolean formerRecurs = !former.equals(values) && mayRecur.test(former.hashCode());
        if (!recurs && !formerRecurs) {
            return Place.FIRST;
        }
        long ownMicros = transaction.ownTime() == null ? ANY_TIME : it.timeMicros();
        var likeness = new Likeness(values, ownMicros, Identity.key(transaction), isValid);
        if (transaction.uetr() == null) {
            return nextPlace(likeness, former, transaction);
        }
        var copy = new UnderUetr(likeness, transaction.parts().firstValue(Part.TRANSACTION_ID));
        return originals.computeIfAbsent(copy, _ -> nextPlace(likeness, former, transaction));
    }

    private Place nextPlace(Likeness likeness, Values former, Transaction transaction) {
        long byMessage = transaction.uetr() != null || transaction.get("time") == null ? ANY_TIME : MESSAGES_TIME;
        long time = transaction.ownTime() == null ? byMessage : orMessagesTime(likeness.ownMicros, transaction);
        var earlier = Stream.of(likeness.values, former)
                .map(it -> times.computeIfAbsent(it, _ -> new HashSet<>()))
                .toList();
        var place = new Place(
                counts.merge(likeness, 1, Integer::sum) - 1, isAmong(time, earlier), isAmong(byMessage, earlier));
        for (var taken : earlier) {
            taken.addAll(transaction.asMisread().isPresent() ? List.of(time, byMessage) : List.of(time));
        }
        return place;
    }

    private long orMessagesTime(long ownMicros, Transaction transaction) {
        var plain = parser.transferWithAnyNames(transaction.withoutOwnTime(), "");
        return plain.filter(it -> EarlierTransfers.mayBeAnOffset(ownMicros - it.givenMicros()))
                        .isPresent()
                ? MESSAGES_TIME
                : ownMicros;
    }

    private static boolean isAmong(long time, List<Set<Long>> earlier) {
        return earlier.stream()
                .anyMatch(taken ->
                        time == ANY_TIME ? !taken.isEmpty() : taken.contains(time) || taken.contains(ANY_TIME));
    }
}
