package ringwatch.cluster.ledger;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;

/**
 * Events at rising positions, which stay in the form that the log gave them until each is read. Immutable.
 *
 * <p>Of history that came {@linkplain #lacksLegs beside the log}, a node has only some rows. The others count towards the size, but
 * sifting passes over them, and {@link #get} stops the node.
 */
public final class SavedEvents extends AbstractList<Saved> {
    /** Tells from its keys whether a transfer is worth unpacking. */
    public interface Sieve {
        boolean mayMatter(long id, long payer, long payee);

        /** The same for the rows of an imported chunk, by their indexes. It is asked just before they are visited. */
        default IntPredicate among(ReferenceRows rows) {
            return _ -> true;
        }
    }

    /** Takes a transfer between two accounts, with keys for its names. */
    public interface Legs {
        void add(long position, long id, long payer, long payee, long amountMinor, long timeMicros);
    }

    /** A batch's events, and the keys of its transfers once someone has asked for them. */
    static final class Batch {
        final Events events;

        /** Those that are here: all of them, unless there is a portion. */
        private final Events rows;

        private final Events.@Nullable Portion portion;

        // Two threads may work these out at once, to the same result.
        private volatile long @Nullable [] keys;
        private volatile long @Nullable [] liveTerms;

        Batch(Events events) {
            this.events = events;
            portion = switch (events) {
                case Events.Portion own -> own;
                case Events.Parcelled handle -> handle.shown();
                default -> null;
            };
            rows = portion == null ? events : portion.rows();
        }

        /** Of each transfer's id, payer and payee. There are none unless the events are packed transfers. */
        long[] keys(Keys hash) {
            var known = keys;
            if (known == null) {
                known = switch (rows) {
                    case Events.Live live -> LiveBatches.keys(live.packed(), live.offsets(), hash);
                    case Events.History history -> history.keys(hash);
                    default -> new long[0];
                };
                keys = known;
            }
            return known;
        }

        /** Of a row that has keys, as is the next. */
        private long amountMinor(int row) {
            return rows instanceof Events.History history ? history.amounts().get(row) : liveTerms()[2 * row];
        }

        private long timeMicros(int row) {
            return rows instanceof Events.History history ? history.times().get(row) : liveTerms()[2 * row + 1];
        }

        private long[] liveTerms() {
            var known = liveTerms;
            if (known == null) {
                var live = (Events.Live) rows;
                known = LiveBatches.terms(live.packed(), live.offsets(), live.stamps());
                liveTerms = known;
            }
            return known;
        }

        BitSet aliased() {
            var some = new BitSet(0);
            return switch (rows) {
                case Events.Live live -> LiveBatches.taggedOr(Name::mayEndInMixedUuid, live.packed(), live.offsets());
                case Events.History history -> history.mixedIds();
                case Events.Accounts _, Events.Identifiers _ -> some;
                default -> {
                    some.set(0, rows.size());
                    yield some;
                }
            };
        }

        private int rowsBelow(int index) {
            return portion == null ? index : portion.rowsBelow(index);
        }
    }

    /** Part of a batch, from one index up to another. The batch's first event has the position {@code base}. */
    record Stretch(long base, Batch batch, int from, int to) {
        Saved get(int index) {
            return new Saved(base + index, batch.events.get(index));
        }

        /** The batch's rows that are here count from 0, and this stretch has those from this one on. */
        int firstRow() {
            return batch.rowsBelow(from);
        }

        int endRow() {
            return batch.rowsBelow(to);
        }

        long positionOfRow(int row) {
            return base + (batch.portion == null ? row : batch.portion.places().get(row));
        }

        Saved row(int row) {
            return new Saved(positionOfRow(row), batch.rows.get(row));
        }

        boolean isReferenceData() {
            return batch.events instanceof ReferenceRows;
        }

        long firstPosition() {
            return base + from;
        }

        long lastPosition() {
            return base + to - 1;
        }

        Stretch below(long position) {
            return new Stretch(base, batch, from, (int) (position - base));
        }

        Stretch above(long position) {
            return new Stretch(base, batch, (int) (position - base) + 1, to);
        }
    }

    private final List<Stretch> stretches;

    /** How many events the stretches hold, through each. */
    private final int[] ends;

    SavedEvents(List<Stretch> stretches) {
        this.stretches = new ArrayList<>(stretches);
        this.stretches.removeIf(stretch -> stretch.from == stretch.to);
        ends = new int[this.stretches.size()];
        for (int i = 0, count = 0; i < ends.length; i++) {
            count += this.stretches.get(i).to - this.stretches.get(i).from;
            ends[i] = count;
        }
    }

    /** The events must have consecutive positions. */
    public static SavedEvents of(List<Saved> events) {
        return of(
                events.isEmpty() ? 0 : events.getFirst().position(),
                new Events.Plain(events.stream().map(Saved::event).toList()));
    }

    /** What a ledger has not announced. */
    public static SavedEvents unannouncedIn(LedgerState state) {
        var stretches = new ArrayList<Stretch>();
        var events = state.unannounced();
        for (int from = 0, to = 1; from < events.size(); to++) {
            if (to == events.size()
                    || events.get(to).position() != events.get(to - 1).position() + 1) {
                stretches.addAll(of(events.subList(from, to)).stretches);
                from = to;
            }
        }
        for (var waiting : state.parcels() == null
                ? List.<Parcels.Waiting>of()
                : state.parcels().unannounced()) {
            stretches.add(new Stretch(
                    waiting.base(),
                    new Batch(waiting.rows()),
                    waiting.from(),
                    waiting.rows().size()));
        }
        stretches.sort(Comparator.comparingLong(Stretch::firstPosition));
        return new SavedEvents(stretches);
    }

    static SavedEvents of(long firstPosition, Events events) {
        return of(firstPosition, new Batch(events));
    }

    static SavedEvents of(long firstPosition, Batch batch) {
        return new SavedEvents(List.of(new Stretch(firstPosition, batch, 0, batch.events.size())));
    }

    /** There must be one. */
    public long firstPosition() {
        return stretches.getFirst().firstPosition();
    }

    /** The same, also if this node lacks that event. */
    public static long firstPositionOf(List<Saved> events) {
        return events instanceof SavedEvents packed
                ? packed.firstPosition()
                : events.getFirst().position();
    }

    /** Whether the first is part of an import. */
    public boolean isBulk() {
        var events = stretches.getFirst().batch.events;
        return !(events instanceof Events.Plain || events instanceof Events.Live);
    }

    /** Whether all are live transfers that are still packed. */
    public boolean isLive() {
        return all(Events.Live.class::isInstance);
    }

    /** Visits those that are not packed. Only they can change the ledger. */
    public void forEachPlain(Consumer<Saved> action) {
        for (var stretch : stretches) {
            for (int i = stretch.from; i < stretch.to && stretch.batch.events instanceof Events.Plain; i++) {
                action.accept(stretch.get(i));
            }
        }
    }

    @Override
    public int size() {
        return ends.length == 0 ? 0 : ends[ends.length - 1];
    }

    @Override
    public Saved get(int index) {
        int found = Arrays.binarySearch(ends, Objects.checkIndex(index, size()));
        int number = found < 0 ? -found - 1 : found + 1;
        var stretch = stretches.get(number);
        return stretch.get(stretch.to - (ends[number] - index));
    }

    /** Visits the events in order, and may leave out transfers that the sieve rejects. From any thread. */
    public static void sift(List<Saved> events, Keys keys, Sieve sieve, Consumer<Saved> action) {
        if (!(events instanceof SavedEvents packed)) {
            events.forEach(action);
            return;
        }
        for (var stretch : packed.stretches) {
            if (stretch.batch.events instanceof ReferenceRows rows) {
                IntStream.range(stretch.from, stretch.to)
                        .filter(sieve.among(rows))
                        .forEach(i -> action.accept(stretch.get(i)));
                continue;
            }
            long[] known = stretch.batch.keys(keys);
            for (int i = stretch.firstRow(), end = stretch.endRow(); i < end; i++) {
                int at = LiveBatches.NAMES * i;
                if (known.length == 0 || sieve.mayMatter(known[at], known[at + 1], known[at + 2])) {
                    action.accept(stretch.row(i));
                }
            }
        }
    }

    /** Visits the transfers that have an alias, and perhaps other events. */
    public void siftAliased(Consumer<Saved> action) {
        for (var stretch : stretches) {
            var found = stretch.batch.aliased();
            int end = stretch.endRow();
            for (int i = found.nextSetBit(stretch.firstRow()); i >= 0 && i < end; i = found.nextSetBit(i + 1)) {
                action.accept(stretch.row(i));
            }
        }
    }

    /** Whether all are past transfers in columns. */
    public boolean isHistory() {
        return all(Events::isHistory);
    }

    /** Several parts ask for each entry, and a stream would cost more than the rest of their work. */
    private boolean all(Predicate<Events> test) {
        for (var stretch : stretches) {
            if (!test.test(stretch.batch.events)) {
                return false;
            }
        }
        return true;
    }

    /** Visits the legs among them that the sieve lets through, in order, and makes no object for a packed one. */
    public void forEachLeg(Keys keys, Sieve sieve, Legs legs) {
        for (var stretch : stretches) {
            if (!stretch.isReferenceData()) {
                forEachLeg(stretch, keys, sieve, legs);
            }
        }
    }

    /** The same, for events in any form. From any thread. */
    public static void forEachLeg(List<Saved> events, Keys keys, Sieve sieve, Legs legs) {
        if (events instanceof SavedEvents packed) {
            packed.forEachLeg(keys, sieve, legs);
        } else {
            events.forEach(saved -> giveIfLeg(saved, keys, sieve, legs));
        }
    }

    private static void forEachLeg(Stretch stretch, Keys keys, Sieve sieve, Legs legs) {
        long[] known = stretch.batch.keys(keys);
        for (int i = stretch.firstRow(), end = stretch.endRow(); i < end; i++) {
            int at = LiveBatches.NAMES * i;
            if (known.length == 0 || known[at + 1] == known[at + 2]) {
                giveIfLeg(stretch.row(i), keys, sieve, legs);
            } else if (sieve.mayMatter(known[at], known[at + 1], known[at + 2])) {
                var batch = stretch.batch;
                long position = stretch.positionOfRow(i);
                legs.add(position, known[at], known[at + 1], known[at + 2], batch.amountMinor(i), batch.timeMicros(i));
            }
        }
    }

    private static void giveIfLeg(Saved saved, Keys keys, Sieve sieve, Legs legs) {
        if (saved.event() instanceof Event.Payment payment && payment.transfer().isLeg()) {
            var transfer = payment.transfer();
            long id = keys.key(transfer.id());
            long payer = keys.key(transfer.payer());
            long payee = keys.key(transfer.payee());
            if (sieve.mayMatter(id, payer, payee)) {
                legs.add(saved.position(), id, payer, payee, transfer.amountMinor(), transfer.timeMicros());
            }
        }
    }

    /** As {@link #sift}, for one who wants only transfers: it may leave out all other events too. */
    public static void siftTransfers(List<Saved> events, Keys keys, Sieve sieve, Consumer<Saved> action) {
        if (events instanceof SavedEvents packed && packed.all(ReferenceRows.class::isInstance)) {
            return;
        }
        sift(events, keys, sieve, action);
    }

    /**
     * Whether some are history of which this node has only a part: on the writer's thread the rows that touch its shards, and on the
     * front loop those of mules. Whatever is kept true by following every leg must then be forgotten.
     */
    public static boolean lacksLegs(List<Saved> events) {
        if (events instanceof SavedEvents packed) {
            for (var stretch : packed.stretches) {
                if (stretch.batch.portion != null) {
                    return true;
                }
            }
        }
        return false;
    }

    /** The position of the last of them that is among {@link ReferenceRows}, which a sieve may pass over, or 0. */
    public static long lastReferenceRowIn(List<Saved> events) {
        long last = 0;
        if (events instanceof SavedEvents packed) {
            for (var stretch : packed.stretches) {
                last = stretch.isReferenceData() ? stretch.lastPosition() : last;
            }
        }
        return last;
    }

    /** Whether a handle still stands where a writer needs its portion. */
    public boolean lacksPortion() {
        for (var stretch : stretches) {
            if (stretch.batch.events instanceof Events.Parcelled) {
                return true;
            }
        }
        return false;
    }

    /** Visits each in order, with the last position of its chunk. */
    public void forEachHandle(ObjLongConsumer<Events.Parcelled> action) {
        for (var stretch : stretches) {
            if (stretch.batch.events instanceof Events.Parcelled handle) {
                action.accept(handle, stretch.base + handle.size() - 1);
            }
        }
    }

    /** With something else in the place of each handle, in order. */
    public SavedEvents withPortions(Function<Events.Parcelled, Events> portionOf) {
        var filled = new ArrayList<>(stretches);
        filled.replaceAll(stretch -> stretch.batch.events instanceof Events.Parcelled handle
                ? new Stretch(stretch.base, new Batch(portionOf.apply(handle)), stretch.from, stretch.to)
                : stretch);
        return new SavedEvents(filled);
    }

    /** Those that came in the log. */
    SavedEvents withoutHandles() {
        return new SavedEvents(stretches.stream()
                .filter(stretch -> !(stretch.batch.events instanceof Events.Parcelled))
                .toList());
    }

    /** The others, if no chunk is cut at its end. */
    List<Parcels.Waiting> handles() {
        return stretches.stream()
                .flatMap(stretch -> stretch.batch.events instanceof Events.Parcelled handle
                        ? Stream.of(new Parcels.Waiting(stretch.base, stretch.from, handle))
                        : Stream.empty())
                .toList();
    }

    List<Stretch> stretches() {
        return stretches;
    }
}
