package ringwatch.serve.metrics;

import java.util.concurrent.atomic.AtomicLongArray;

/** A counter for each constant of an enum, all shown from the start. */
final class Tally<E extends Enum<E>> {
    private final AtomicLongArray counts;

    Tally(Meters meters, String name, String help, String label, E[] kinds) {
        counts = new AtomicLongArray(kinds.length);
        meters.tally(name, help, label, kinds, this::count);
    }

    @SuppressWarnings("EnumOrdinal") // It never leaves the process.
    private long count(E kind) {
        return counts.get(kind.ordinal());
    }

    void add(E kind) {
        add(kind, 1);
    }

    @SuppressWarnings("EnumOrdinal") // It never leaves the process.
    void add(E kind, int times) {
        counts.addAndGet(kind.ordinal(), times);
    }
}
