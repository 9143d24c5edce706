package ringwatch.cluster.ledger;

import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;
import ringwatch.base.model.Invariant;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Since;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.Codec;

/**
 * A batch's events as the log carries them. Live transfers and the bulk of an import stay packed in memory too, and
 * each event is made afresh when it is asked for, so a node makes no object for one that is not its business. The
 * order of the kinds is part of the stored format: add at the end.
 */
public sealed interface Events {
    int size();

    Event get(int index);

    default boolean isHistory() {
        return this instanceof History || this instanceof Portion || this instanceof Parcelled;
    }

    /** A view that {@link #of} and {@link #packed} turn back into these, with no work. */
    default List<Event> asList() {
        return this instanceof Plain(var plain) ? plain : new PackedList(this);
    }

    /** In the form that they are in. */
    static Events of(List<Event> events) {
        return events instanceof PackedList list ? list.events : new Plain(events);
    }

    /** Packs them, unless the ledger has to look at one. */
    static Events packed(List<Event> events) {
        if (events instanceof PackedList list) {
            return list.events;
        } else if (events.isEmpty() || !events.stream().allMatch(Events::isBulk)) {
            return new Plain(events);
        } else if (events.stream().allMatch(Event.History.class::isInstance)) {
            return History.of(events.stream()
                    .map(event -> ((Event.History) event).transfer())
                    .toList());
        } else if (events.stream().allMatch(Event.Account.class::isInstance)) {
            return Accounts.of(events.stream().map(Event.Account.class::cast).toList());
        } else if (events.stream().allMatch(Event.Identifier.class::isInstance)) {
            return Identifiers.of(
                    events.stream().map(Event.Identifier.class::cast).toList());
        }
        return new Encoded(events.stream().map(Encoded.CODEC::encode).toList());
    }

    private static boolean isBulk(Event event) {
        return event instanceof Event.Account
                || event instanceof Event.Identifier
                || (event instanceof Event.History(var transfer) && !transfer.stamped());
    }

    /** The only kind whose events may change the ledger. */
    record Plain(List<Event> events) implements Events {
        @Override
        public int size() {
            return events.size();
        }

        @Override
        public Event get(int index) {
            return events.get(index);
        }
    }

    /** Rows of several kinds. Earlier releases also wrote accounts and identifiers so. */
    record Encoded(List<byte[]> events) implements Events {
        private static final Codec<Event> CODEC = Codec.of(Event.class);

        @Override
        public int size() {
            return events.size();
        }

        @Override
        public Event get(int index) {
            return CODEC.decode(events.get(index));
        }
    }

    /**
     * Past transfers, field by field.
     *
     * @param accounts each transfer's payer and then its payee
     * @param countries the payees' countries that occur, with an empty one for none
     */
    record History(
            int size,
            NameColumn ids,
            NameColumn accounts,
            NumberColumn amounts,
            NumberColumn times,
            List<String> countries,
            NumberColumn countryNumbers)
            implements Events {
        static History of(List<Transfer> transfers) {
            var countries =
                    transfers.stream().map(History::countryOf).distinct().toList();
            return new History(
                    transfers.size(),
                    NameColumn.of(transfers.stream().map(Transfer::id).toList()),
                    NameColumn.of(transfers.stream()
                            .flatMap(transfer -> Stream.of(transfer.payer(), transfer.payee()))
                            .toList()),
                    NumberColumn.of(transfers, Transfer::amountMinor),
                    NumberColumn.of(transfers, Transfer::timeMicros),
                    countries,
                    NumberColumn.of(transfers, transfer -> countries.indexOf(countryOf(transfer))));
        }

        @Override
        public Event get(int index) {
            var country = countries.get((int) countryNumbers.get(index));
            return new Event.History(new Transfer(
                    ids.get(index),
                    accounts.get(2 * index),
                    accounts.get(2 * index + 1),
                    amounts.get(index),
                    times.get(index),
                    false,
                    country.isEmpty() ? null : country));
        }

        /** Of each transfer's id, payer and payee. */
        public long[] keys(Keys keys) {
            long[] ofIds = ids.keys(keys, size);
            long[] ofAccounts = accounts.keys(keys, 2 * size);
            var all = new long[LiveBatches.NAMES * size];
            for (int i = 0; i < size; i++) {
                all[LiveBatches.NAMES * i] = ofIds[i];
                System.arraycopy(ofAccounts, 2 * i, all, LiveBatches.NAMES * i + 1, 2);
            }
            return all;
        }

        /** The latest of their times. */
        public long newestMicros() {
            return IntStream.range(0, size).mapToLong(times::get).max().orElse(0);
        }

        /** The rows whose ids may be UUIDs in mixed case. */
        public BitSet mixedIds() {
            return ids.mixedIds(size);
        }

        /** About. */
        public int bytes() {
            return ids.bytes()
                    + accounts.bytes()
                    + amounts.bytes().length
                    + times.bytes().length
                    + countryNumbers.bytes().length;
        }

        private History select(int[] rows) {
            return new History(
                    rows.length,
                    ids.select(rows, 1),
                    accounts.select(rows, 2),
                    amounts.select(rows),
                    times.select(rows),
                    countries,
                    countryNumbers.select(rows));
        }

        private static String countryOf(Transfer transfer) {
            return Objects.requireNonNullElse(transfer.payeeCountry(), "");
        }
    }

    /**
     * The live transfers that one proposal saved, where they lie in its {@link LiveBatches}. The log never carries this kind.
     *
     * @param stamps the time that the ledger gave each, if it needed one
     */
    record Live(byte[] packed, int[] offsets, long[] stamps) implements Events {
        @Override
        public int size() {
            return offsets.length;
        }

        @Override
        public Event get(int index) {
            var transfer = LiveBatches.unpack(packed, offsets[index]);
            return new Event.Live(transfer.stamped() ? transfer.stampedAt(stamps[index]) : transfer);
        }
    }

    /**
     * Rows of accounts, field by field.
     *
     * @param customers a row without one has an empty name here
     * @param kinds those that occur
     */
    record Accounts(int size, NameColumn accounts, NameColumn customers, List<Kind> kinds, NumberColumn kindNumbers)
            implements Events, ReferenceRows {
        private static final Name NO_CUSTOMER = Name.of("");

        record Kind(
                boolean hasCustomer,
                @Nullable String bank,
                @Nullable String country) {}

        static Accounts of(List<Event.Account> rows) {
            var kinds = new LinkedHashMap<Kind, Integer>();
            var numbers = NumberColumn.of(
                    rows,
                    row -> kinds.computeIfAbsent(
                            new Kind(row.customer() != null, row.bank(), row.country()), _ -> kinds.size()));
            return new Accounts(
                    rows.size(),
                    NameColumn.of(rows.stream().map(Event.Account::account).toList()),
                    NameColumn.of(rows.stream()
                            .map(row -> Objects.requireNonNullElse(row.customer(), NO_CUSTOMER))
                            .toList()),
                    List.copyOf(kinds.keySet()),
                    numbers);
        }

        @Override
        public Event get(int index) {
            var kind = kinds.get((int) kindNumbers.get(index));
            return new Event.Account(
                    accounts.get(index), kind.hasCustomer ? customers.get(index) : null, kind.bank, kind.country);
        }

        @Override
        public IntPredicate naming(Keys keys, LongPredicate key) {
            long[] ofAccounts = accounts.keys(keys, size);
            long[] ofCustomers = customers.keys(keys, size);
            return row -> key.test(ofAccounts[row]) || key.test(ofCustomers[row]);
        }

        @Override
        public IntPredicate inCountry(Predicate<String> country) {
            var passes = new BitSet();
            for (int i = 0; i < kinds.size(); i++) {
                var name = kinds.get(i).country;
                passes.set(i, name != null && country.test(name));
            }
            return row -> passes.get((int) kindNumbers.get(row));
        }
    }

    /** Rows of identifiers, field by field. */
    record Identifiers(int size, NameColumn customers, NameList identifiers, NumberColumn removals)
            implements Events, ReferenceRows {
        static Identifiers of(List<Event.Identifier> rows) {
            return new Identifiers(
                    rows.size(),
                    NameColumn.of(rows.stream().map(Event.Identifier::customer).toList()),
                    NameList.of(rows.stream().map(Event.Identifier::identifier).toList()),
                    NumberColumn.of(rows, row -> row.remove() ? 1 : 0));
        }

        @Override
        public Event get(int index) {
            return new Event.Identifier(customers.get(index), identifiers.get(index), removals.get(index) == 1);
        }

        @Override
        public IntPredicate naming(Keys keys, LongPredicate key) {
            long[] ofCustomers = customers.keys(keys, size);
            return row -> key.test(ofCustomers[row]) || key.test(identifiers.key(keys, row));
        }

        @Override
        public IntPredicate inCountry(Predicate<String> country) {
            return _ -> false;
        }
    }

    /**
     * Some rows of a chunk of history. Its size is the chunk's, and asking for a row that it lacks is a bug.
     *
     * @param places the index that each of the rows has in the chunk, rising
     */
    @Since(4)
    record Portion(int size, NumberColumn places, History rows) implements Events {
        public static Portion of(History chunk, int[] places) {
            return new Portion(
                    chunk.size,
                    NumberColumn.of(Arrays.stream(places).asLongStream().toArray()),
                    chunk.select(places));
        }

        @Override
        public Event get(int index) {
            int row = rowsBelow(index);
            Invariant.check(row < rows.size && places.get(row) == index, "a node reads only its portion", index);
            return rows.get(row);
        }

        /** How many of its rows stand before an index of the chunk. */
        int rowsBelow(int index) {
            int low = index < size ? 0 : rows.size;
            int high = index > 0 ? rows.size : 0;
            while (low < high) {
                int middle = (low + high) >>> 1;
                if (places.get(middle) < index) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }
    }

    /**
     * The handle of a chunk of history that lies in a parcel.
     *
     * @param chunk its number in the parcel
     * @param bytes about what it takes there
     * @param shown the rows that every node must see: those of all who were mules at some time through {@code mulesThrough}
     * @param newestMicros no transfer of the chunk has a later time
     */
    @Since(4)
    record Parcelled(Parcel parcel, int chunk, int bytes, long mulesThrough, Portion shown, long newestMicros)
            implements Events {
        public Parcelled(Parcel parcel, int chunk, int bytes, long mulesThrough, Portion shown) {
            this(parcel, chunk, bytes, mulesThrough, shown, Transfer.MAX_TIME_MICROS);
        }

        @Override
        public int size() {
            return shown.size;
        }

        @Override
        public Event get(int index) {
            return shown.get(index);
        }
    }
}
