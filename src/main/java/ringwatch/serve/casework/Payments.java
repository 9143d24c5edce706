package ringwatch.serve.casework;

import static ringwatch.store.Edges.Slice.STRIDE;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;
import ringwatch.base.model.Name;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.sink.Movement;

/**
 * What a trace has read so far: stretches of accounts' outgoing edges, and the transfers of those that carry its money. It keeps few
 * objects for each, since the collector copies them all while the node stands still.
 */
final class Payments {
    /** A place in the order of payments: by time, and then by position. */
    record Place(long timeMicros, long ref) implements Comparable<Place> {
        static int compare(long micros, long ref, long otherMicros, long otherRef) {
            return micros != otherMicros ? Long.compare(micros, otherMicros) : Long.compare(ref, otherRef);
        }

        @Override
        public int compareTo(Place other) {
            return compare(timeMicros, ref, other.timeMicros, other.ref);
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

    /** One of an account's stretches, and those that were read before it. Each round adds one at most. */
    private record Reading(
            Place after, Stretch stretch, @Nullable Reading earlier) {}

    /** One that the trace has met. They are numbered from 0. */
    static final class Account {
        final Name name;
        final int number;
        private @Nullable Reading latest;
        private int stretchesRead;
        private int cameBack;

        private Account(Name name, int number) {
            this.name = name;
            this.number = number;
        }

        void add(Place after, Stretch stretch) {
            latest = new Reading(after, stretch, latest);
            stretchesRead++;
        }

        int stretchesRead() {
            return stretchesRead;
        }

        /** How many of its payments have turned out to carry less than their edges say. */
        int cameBack() {
            return cameBack;
        }

        private @Nullable Reading lastToBeginBy(Place place) {
            Reading found = null;
            for (var each = latest; each != null; each = each.earlier) {
                if (each.after.compareTo(place) <= 0 && (found == null || each.after.compareTo(found.after) > 0)) {
                    found = each;
                }
            }
            return found;
        }
    }

    /** What an account paid next. */
    sealed interface Next {}

    /** No payment that the trace would follow. */
    enum None implements Next {
        NO_MORE,
        EXEMPT
    }

    /** Its payments after this place have not been read. */
    record Unread(Account account, Place after) implements Next {}

    /** Until it is {@link Detailed}, it may yet turn out to be undone, waiting or another account's. */
    static sealed class Paid implements Next {
        final Account payer;
        final long timeMicros;
        final long ref;
        final long amountMinor;

        private Paid(Account payer, long timeMicros, long ref, long amountMinor) {
            this.payer = payer;
            this.timeMicros = timeMicros;
            this.ref = ref;
            this.amountMinor = amountMinor;
        }

        static int byPlace(Paid one, Paid other) {
            return Place.compare(one.timeMicros, one.ref, other.timeMicros, other.ref);
        }

        Place place() {
            return new Place(timeMicros, ref);
        }
    }

    /** One whose transfer has been read. Every play asks what its accounts paid next, so it keeps what no reading can change. */
    static final class Detailed extends Paid {
        final Transfer transfer;
        final Account payee;
        final boolean isWaiting;
        final boolean isImported;
        final Twins.Likeness likeness;
        private @Nullable Next payersNext;
        private @Nullable Next payeesNext;

        private Detailed(long ref, TransferFile file, Account payer, Account payee) {
            super(payer, file.transfer().timeMicros(), ref, file.keptMinor());
            this.transfer = file.transfer();
            this.isWaiting = file.movement() == Movement.WAITING;
            this.isImported = file.stored().payment() instanceof Event.History;
            this.likeness = Twins.Likeness.of(transfer, payer, payee);
            this.payee = payee;
        }
    }

    private final Map<Name, Account> accounts = new HashMap<>();
    private final Long2ObjectMap<Detailed> byRef = new Long2ObjectOpenHashMap<>();

    Account account(Name name) {
        return accounts.computeIfAbsent(name, _ -> new Account(name, accounts.size()));
    }

    void add(long ref, TransferFile file) {
        var transfer = file.transfer();
        var payer = account(transfer.payer());
        payer.cameBack += file.keptMinor() < transfer.amountMinor() ? 1 : 0;
        byRef.put(ref, new Detailed(ref, file, payer, account(transfer.payee())));
    }

    int accountsMet() {
        return accounts.size();
    }

    int transfersRead() {
        return byRef.size();
    }

    Next nextOfPayer(Detailed payment) {
        var next = renewed(payment.payersNext, payment.payer, payment);
        payment.payersNext = next;
        return next;
    }

    Next nextOfPayee(Detailed payment) {
        var next = renewed(payment.payeesNext, payment.payee, payment);
        payment.payeesNext = next;
        return next;
    }

    Next next(Account account, Place after) {
        for (var from = after; ; ) {
            var known = account.lastToBeginBy(from);
            if (known == null) {
                return new Unread(account, from);
            }
            var stretch = known.stretch;
            var paid = firstIn(stretch, account, from);
            if (paid != null) {
                return paid;
            } else if (stretch.through == null) {
                return stretch.isExempt ? None.EXEMPT : None.NO_MORE;
            } else if (stretch.through.compareTo(from) <= 0) {
                return new Unread(account, from);
            }
            from = stretch.through;
        }
    }

    private Next renewed(@Nullable Next known, Account account, Paid after) {
        return known instanceof Detailed || known instanceof None ? known : next(account, after.place());
    }

    /** Edges are found by key, so their transfers confirm that they are this account's. */
    private @Nullable Paid firstIn(Stretch stretch, Account account, Place after) {
        for (int i = stretch.firstAfter(after); i < stretch.size(); i++) {
            var place = stretch.place(i);
            var detailed = byRef.get(place.ref);
            if (detailed == null) {
                return new Paid(account, place.timeMicros, place.ref, stretch.edges[i * STRIDE + 1]);
            } else if ((detailed.amountMinor > 0 || detailed.isWaiting) && detailed.payer.number == account.number) {
                return detailed;
            }
        }
        return null;
    }
}
