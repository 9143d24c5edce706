package ringwatch.ledger;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import ringwatch.model.Keys;
import ringwatch.model.Saved;

/** Events at rising positions, which stay in the form that the log gave them until each is read. Immutable. */
public final class SavedEvents extends AbstractList<Saved> {
    /** Tells from its keys whether a past transfer is worth unpacking. */
    public interface Sieve {
        boolean mayMatter(long id, long payer, long payee);
    }

    /** A batch's events, and the keys of its names once they have been asked for. Two threads may both work them out. */
    static final class Batch {
        private final Events events;
        private volatile long[] ids = {};
        private volatile long[] accounts = {};

        Batch(Events events) {
            this.events = events;
        }

        boolean mayMatter(int index, Keys keys, Sieve sieve) {
            if (!(events instanceof Events.History history)) {
                return true;
            } else if (ids.length == 0) {
                accounts = history.accounts().keys(keys, 2 * history.size());
                ids = history.ids().keys(keys, history.size());
            }
            return sieve.mayMatter(ids[index], accounts[2 * index], accounts[2 * index + 1]);
        }
    }

    /** Part of a batch, from one index up to another. The batch's first event has the position {@code base}. */
    record Stretch(long base, Batch batch, int from, int to) {
        Saved get(int index) {
            return new Saved(base + index, batch.events.get(index));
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
        this.stretches =
                stretches.stream().filter(stretch -> stretch.from < stretch.to).toList();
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
        return new SavedEvents(List.of(new Stretch(firstPosition, new Batch(events), 0, events.size())));
    }

    /** All but the bulk of imports: these are the only ones that can be owed a decision. */
    public SavedEvents unpacked() {
        return new SavedEvents(stretches.stream()
                .filter(stretch -> stretch.batch.events instanceof Events.Plain)
                .toList());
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

    /** Visits the events in order, and may leave out transfers that the sieve rejects. */
    public static void sift(List<Saved> events, Keys keys, Sieve sieve, Consumer<Saved> action) {
        if (!(events instanceof SavedEvents packed)) {
            events.forEach(action);
            return;
        }
        for (var stretch : packed.stretches) {
            for (int i = stretch.from; i < stretch.to; i++) {
                if (stretch.batch.mayMatter(i, keys, sieve)) {
                    action.accept(stretch.get(i));
                }
            }
        }
    }

    List<Stretch> stretches() {
        return stretches;
    }
}
