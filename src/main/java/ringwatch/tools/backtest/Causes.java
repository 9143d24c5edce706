package ringwatch.tools.backtest;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import ringwatch.base.model.Reason;

/**
 * How many alerts name each account or identifier. When it is full it forgets the rarer half, so from then on a count can
 * be too low.
 */
final class Causes {
    /** One name's alerts. */
    static final class Cause {
        final String name;
        private final long[][] alerts = new long[Side.values().length][Reason.values().length];
        private long total;

        private Cause(String name) {
            this.name = name;
        }

        @SuppressWarnings("EnumOrdinal") // The array is made from the same enums, and never stored.
        long alerts(Side side, Reason reason) {
            return alerts[side.ordinal()][reason.ordinal()];
        }

        long alerts(Side side) {
            return Arrays.stream(Reason.values())
                    .mapToLong(reason -> alerts(side, reason))
                    .sum();
        }
    }

    private final int capacity;
    private final Map<String, Cause> byName = new HashMap<>();

    Causes(int capacity) {
        this.capacity = capacity;
    }

    @SuppressWarnings("EnumOrdinal") // As above.
    void add(String name, Side side, Reason reason) {
        var cause = byName.computeIfAbsent(name, Cause::new);
        cause.alerts[side.ordinal()][reason.ordinal()]++;
        cause.total++;
        if (byName.size() > capacity) {
            var kept = top(capacity / 2);
            byName.clear();
            kept.forEach(one -> byName.put(one.name, one));
        }
    }

    /** By their alerts under both sets of rules together, so that what a change cures shows beside what it leaves. */
    List<Cause> top(int count) {
        return byName.values().stream()
                .sorted(Comparator.<Cause>comparingLong(cause -> -cause.total).thenComparing(cause -> cause.name))
                .limit(count)
                .toList();
    }
}
