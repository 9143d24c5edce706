package ringwatch.ledger;

import java.util.ArrayDeque;
import ringwatch.loop.Nanos;

/** Remembers how a rising number stood over the last few seconds, which tells the age of a position without a clock in the log. */
public final class RecentPast {
    public static final long MEMORY_NANOS = Nanos.seconds(5);

    private record Mark(long atNanos, long value) {}

    private final ArrayDeque<Mark> marks = new ArrayDeque<>();

    public void note(long nowNanos, long value) {
        if (marks.isEmpty() || marks.getLast().value != value) {
            marks.add(new Mark(nowNanos, value));
        }
        // One mark older than the memory stays, as it gives the value at the memory's edge.
        var oldest = marks.removeFirst();
        while (!marks.isEmpty() && nowNanos - marks.getFirst().atNanos > MEMORY_NANOS) {
            oldest = marks.removeFirst();
        }
        marks.addFirst(oldest);
    }

    /** The value at a moment, or 0 if that is before the first note. */
    public long at(long thenNanos) {
        for (var mark : marks.reversed()) {
            if (mark.atNanos - thenNanos <= 0) {
                return mark.value;
            }
        }
        return 0;
    }
}
