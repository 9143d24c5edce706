package ringwatch.cluster.ledger;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Saved;

/** Events at rising positions, which stay in the form that the log gave them until each is read. Immutable. */
public final class SavedEvents extends AbstractList<Saved> {
    /** Tells from its keys whether a transfer is worth unpacking. */
    public interface Sieve {
        boolean mayMatter(long id, long payer, long payee);
    }

    /** Takes a past transfer between two accounts, with keys for its names. */
    public interface Legs {
        void add(long position, long id, long payer, long payee, long amountMinor, long timeMicros);
    }

    /** A batch's events, and the keys of its transfers once someone has asked for them. */
    static final class Batch {
        final Events events;

        /** Two threads may work them out at once, to the same result. */
        private volatile long @Nullable [] keys;

        Batch(Events events) {
            this.events = events;
        }

        /** Of each transfer's id, payer and payee. There are none unless the events are packed transfers. */
        long[] keys(Keys hash) {
            var known = keys;
            if (known == null) {
                known = switch (events) {
                    case Events.Live live -> LiveBatches.keys(live.packed(), live.offsets(), hash);
                    case Events.History history -> history.keys(hash);
                    case Events.Plain _, Events.Encoded _, Events.Accounts _, Events.Identifiers _ -> new long[0];
                };
                keys = known;
            }
            return known;
        }

        BitSet mixedIds() {
            var some = new BitSet(0);
            return switch (events) {
                case Events.Live live -> LiveBatches.mixedIds(live.packed(), live.offsets());
                case Events.History history -> history.ids().mixedIds(history.size());
                case Events.Accounts _, Events.Identifiers _ -> some;
                case Events.Plain _, Events.Encoded _ -> {
                    some.set(0, events.size());
                    yield some;
                }
            };
        }
    }

    /** Part of a batch, from one index up to another. The batch's first event has the position {@code base}. */
    record Stretch(long base, Batch batch, int from, int to) {
        Saved get(int index) {
            return new Saved(base + index, batch.events.get(index));
        }

        boolean isReferenceData() {
            return batch.events instanceof Events.Accounts || batch.events instanceof Events.Identifiers;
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

    /** Whether the first is part of an import. */
    public boolean isBulk() {
        var events = stretches.getFirst().batch.events;
        return !(events instanceof Events.Plain || events instanceof Events.Live);
    }

    /** Whether all are live transfers that are still packed. */
    public boolean isLive() {
        return stretches.stream().allMatch(stretch -> stretch.batch.events instanceof Events.Live);
    }

    /** Visits those that are not packed. Only they can change the ledger. */
    void forEachPlain(Consumer<Saved> action) {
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
            long[] known = stretch.batch.keys(keys);
            for (int i = stretch.from; i < stretch.to; i++) {
                int at = LiveBatches.NAMES * i;
                if (known.length == 0 || sieve.mayMatter(known[at], known[at + 1], known[at + 2])) {
                    action.accept(stretch.get(i));
                }
            }
        }
    }

    /** Visits the transfers whose ids are UUIDs in mixed case, and perhaps other events. */
    public void siftMixedIds(Consumer<Saved> action) {
        for (var stretch : stretches) {
            var found = stretch.batch.mixedIds();
            for (int i = found.nextSetBit(stretch.from); i >= 0 && i < stretch.to; i = found.nextSetBit(i + 1)) {
                action.accept(stretch.get(i));
            }
        }
    }

    /** Whether all are past transfers in columns. */
    public boolean isHistory() {
        return stretches.stream().allMatch(stretch -> stretch.batch.events instanceof Events.History);
    }

    /** Visits the legs among them in order, and makes no object for any. They must be {@linkplain #isHistory history}. */
    public void forEachLeg(Keys keys, Sieve sieve, Legs legs) {
        for (var stretch : stretches) {
            var history = (Events.History) stretch.batch.events;
            long[] known = stretch.batch.keys(keys);
            for (int i = stretch.from; i < stretch.to; i++) {
                long id = known[LiveBatches.NAMES * i];
                long payer = known[LiveBatches.NAMES * i + 1];
                long payee = known[LiveBatches.NAMES * i + 2];
                if (sieve.mayMatter(id, payer, payee) && (payer != payee || history.isLeg(i))) {
                    legs.add(
                            stretch.base + i,
                            id,
                            payer,
                            payee,
                            history.amounts().get(i),
                            history.times().get(i));
                }
            }
        }
    }

    /** As {@link #sift}, for one who wants only transfers: it may leave out all other events too. */
    public static void siftTransfers(List<Saved> events, Keys keys, Sieve sieve, Consumer<Saved> action) {
        if (events instanceof SavedEvents packed && packed.stretches.stream().allMatch(Stretch::isReferenceData)) {
            return;
        }
        sift(events, keys, sieve, action);
    }

    List<Stretch> stretches() {
        return stretches;
    }
}
