package ringwatch.cluster.ledger;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Transfer;
import ringwatch.base.wire.Codec;

/**
 * A batch's events as the log carries them. Live transfers and the bulk of an import stay packed in memory too, and
 * each event is made afresh when it is asked for, so a node makes no object for one that is not its business.
 */
public sealed interface Events {
    int size();

    Event get(int index);

    /** Packs them, unless the ledger has to look at one. */
    static Events packed(List<Event> events) {
        if (events.isEmpty() || !events.stream().allMatch(Events::isBulk)) {
            return new Plain(events);
        }
        return events.stream().allMatch(Event.History.class::isInstance)
                ? History.of(events.stream()
                        .map(event -> ((Event.History) event).transfer())
                        .toList())
                : new Encoded(events.stream().map(Encoded.CODEC::encode).toList());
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
        long[] keys(Keys keys) {
            long[] ofIds = ids.keys(keys, size);
            long[] ofAccounts = accounts.keys(keys, 2 * size);
            var all = new long[LiveBatches.NAMES * size];
            for (int i = 0; i < size; i++) {
                all[LiveBatches.NAMES * i] = ofIds[i];
                System.arraycopy(ofAccounts, 2 * i, all, LiveBatches.NAMES * i + 1, 2);
            }
            return all;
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
}
