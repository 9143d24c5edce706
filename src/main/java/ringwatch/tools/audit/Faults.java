package ringwatch.tools.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Counts what was found wrong, and keeps the first few in words. Any thread may add. */
public final class Faults {
    private static final int MAX_EXAMPLES = 5;

    private final List<String> examples = new ArrayList<>();
    private long count;

    public synchronized void add(String fault) {
        if (count++ < MAX_EXAMPLES) {
            examples.add(fault);
        }
    }

    public void unless(boolean holds, Supplier<String> fault) {
        if (!holds) {
            add(fault.get());
        }
    }

    public Faults plus(Faults other) {
        var both = new Faults();
        examples().forEach(both::add);
        other.examples().forEach(both::add);
        both.count = count() + other.count();
        return both;
    }

    public synchronized long count() {
        return count;
    }

    public synchronized List<String> examples() {
        return List.copyOf(examples);
    }
}
