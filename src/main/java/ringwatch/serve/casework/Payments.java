package ringwatch.serve.casework;

import static ringwatch.store.Edges.Slice.STRIDE;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;

/** What a trace has read so far: stretches of accounts' outgoing edges, and the transfers of those that carry its money. */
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

    /**
     * Edges as a slice has them.
     *
     * @param through where it ends, or null if no payment follows
     */
    record Stretch(boolean isExempt, long[] edges, @Nullable Place through) {
        int size() {
            return edges.length / STRIDE;
        }

        private Place place(int index) {
            return new Place(edges[index * STRIDE + 2], edges[index * STRIDE + 3]);
        }

        private int firstAfter(Place place) {
            int low = 0;
            for (int high = size(); low < high; ) {
                int middle = (low + high) >>> 1;
                if (place(middle).compareTo(place) > 0) {
                    high = middle;
                } else {
                    low = middle + 1;
                }
            }
            return low;
        }
    }

    /** One that the trace has met. They are numbered from 0. */
    static final class Account {
        final Name name;
        final int number;
        private final NavigableMap<Place, Stretch> stretches = new TreeMap<>();

        private Account(Name name, int number) {
            this.name = name;
            this.number = number;
        }

        void add(Place after, Stretch stretch) {
            stretches.put(after, stretch);
        }

        int stretchesRead() {
            return stretches.size();
        }
    }

    /** What an edge's transfer adds to it. */
    record Details(Transfer transfer, Onward payer, Onward payee, boolean isUndone) {}

    /** An account from some place on. Every play asks what it paid next, so the answer is kept once no reading can change it. */
    final class Onward {
        final Account account;
        private final Place after;
        private @Nullable Next settled;

        private Onward(Account account, Place after) {
            this.account = account;
            this.after = after;
        }

        Next next() {
            if (settled != null) {
                return settled;
            }
            var next = find(account, after);
            boolean mayChange = next instanceof Next.Unread || (next instanceof Next.Paid paid && paid.details == null);
            settled = mayChange ? null : next;
            return next;
        }
    }

    /** What an account paid next. */
    sealed interface Next {
        /** Until its details are read, it may yet turn out to be undone or another account's. */
        record Paid(
                Account payer,
                Place place,
                long amountMinor,
                @Nullable Details details) implements Next {}

        record Nothing() implements Next {}

        record Exempt() implements Next {}

        /** Its payments after this place have not been read. */
        record Unread(Account account, Place after) implements Next {}
    }

    private final Map<Name, Account> accounts = new HashMap<>();
    private final Long2ObjectMap<Details> byRef = new Long2ObjectOpenHashMap<>();

    Account account(Name name) {
        return accounts.computeIfAbsent(name, _ -> new Account(name, accounts.size()));
    }

    Onward onward(Account account, Place after) {
        return new Onward(account, after);
    }

    void add(long ref, Transfer transfer, boolean isUndone) {
        var place = new Place(transfer.timeMicros(), ref);
        var payer = onward(account(transfer.payer()), place);
        byRef.put(ref, new Details(transfer, payer, onward(account(transfer.payee()), place), isUndone));
    }

    int accountsMet() {
        return accounts.size();
    }

    int transfersRead() {
        return byRef.size();
    }

    private Next find(Account account, Place after) {
        for (var from = after; ; ) {
            var known = account.stretches.floorEntry(from);
            if (known == null) {
                return new Next.Unread(account, from);
            }
            var stretch = known.getValue();
            var paid = firstIn(stretch, account, from);
            if (paid != null) {
                return paid;
            } else if (stretch.through == null) {
                return stretch.isExempt ? new Next.Exempt() : new Next.Nothing();
            } else if (stretch.through.compareTo(from) <= 0) {
                return new Next.Unread(account, from);
            }
            from = stretch.through;
        }
    }

    /** Edges are found by key, so their transfers confirm that they are this account's. */
    private Next.@Nullable Paid firstIn(Stretch stretch, Account account, Place after) {
        for (int i = stretch.firstAfter(after); i < stretch.size(); i++) {
            var place = stretch.place(i);
            var details = byRef.get(place.ref);
            if (details == null || (!details.isUndone && details.payer.account.number == account.number)) {
                return new Next.Paid(account, place, stretch.edges[i * STRIDE + 1], details);
            }
        }
        return null;
    }
}
