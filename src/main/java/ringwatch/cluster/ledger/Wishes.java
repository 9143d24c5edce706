package ringwatch.cluster.ledger;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import ringwatch.base.model.Event;

/**
 * The value that a batch would leave each thing with, as in {@link Traces}.
 *
 * @param things in rising order
 */
public record Wishes(long[] things, long[] values) {
    public static final Wishes NONE = new Wishes(new long[0], new long[0]);

    public static Wishes of(List<Event> events) {
        var traces = Traces.of(new Events.Plain(events));
        var wishes = Traces.wishes(traces.rows);
        wishes.putAll(Traces.wishes(traces.others));
        long[] things = wishes.keySet().longStream().sorted().toArray();
        return new Wishes(things, Arrays.stream(things).map(wishes::get).toArray());
    }

    public boolean isEmpty() {
        return things.length == 0;
    }

    public boolean contradicts(Wishes other) {
        if (things.length > other.things.length) {
            return other.contradicts(this);
        }
        return IntStream.range(0, things.length).anyMatch(i -> {
            int at = Arrays.binarySearch(other.things, things[i]);
            return at >= 0 && other.values[at] != values[i];
        });
    }
}
