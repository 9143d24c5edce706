package ringwatch.serve.casework;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;

/** The stretches of accounts' outgoing payments that a trace has read so far. */
final class Payments {
    /** A place in the order of payments: by time, and then by position. */
    record Place(long timeMicros, long ref) implements Comparable<Place> {
        @Override
        public int compareTo(Place other) {
            return timeMicros != other.timeMicros
                    ? Long.compare(timeMicros, other.timeMicros)
                    : Long.compare(ref, other.ref);
        }
    }

    record Payment(Place place, Transfer transfer) {}

    /** What an account paid next. */
    sealed interface Next {
        record Paid(Payment payment) implements Next {}

        record Nothing() implements Next {}

        record Exempt() implements Next {}

        /** Its payments after this place have not been read. */
        record Unread(Name account, Place after) implements Next {}
    }

    /** @param through where it ends, or null if no payment follows */
    private record Stretch(
            NavigableMap<Place, Payment> payments, @Nullable Place through) {}

    private final Map<Name, NavigableMap<Place, Stretch>> byAccount = new HashMap<>();
    private final Set<Name> exempt = new HashSet<>();

    /** Takes all that moved money in a stretch. */
    void add(Name account, Place after, List<Payment> payments, @Nullable Place through) {
        var sorted = new TreeMap<Place, Payment>();
        payments.forEach(payment -> sorted.put(payment.place, payment));
        byAccount.computeIfAbsent(account, _ -> new TreeMap<>()).put(after, new Stretch(sorted, through));
    }

    void addExempt(Name account) {
        exempt.add(account);
    }

    int stretchesOf(Name account) {
        return byAccount.getOrDefault(account, Collections.emptyNavigableMap()).size();
    }

    Next next(Name account, Place after) {
        if (exempt.contains(account)) {
            return new Next.Exempt();
        }
        var stretches = byAccount.getOrDefault(account, Collections.emptyNavigableMap());
        for (var from = after; ; ) {
            var known = stretches.floorEntry(from);
            if (known == null) {
                return new Next.Unread(account, from);
            }
            var next = known.getValue().payments.higherEntry(from);
            var through = known.getValue().through;
            if (next != null) {
                return new Next.Paid(next.getValue());
            } else if (through == null) {
                return new Next.Nothing();
            } else if (through.compareTo(from) <= 0) {
                return new Next.Unread(account, from);
            }
            from = through;
        }
    }
}
