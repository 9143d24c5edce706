package ringwatch.serve.metrics;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.ToLongFunction;

/** A counter for each constant of an enum, all shown from the start. */
final class Tally<E extends Enum<E>> {
    private final AtomicLongArray counts;

    Tally(PrometheusRegistry registry, String name, String help, String label, E[] kinds) {
        counts = new AtomicLongArray(kinds.length);
        show(registry, name, help, label, kinds, this::count);
    }

    /** For counts that are kept elsewhere. */
    static <E extends Enum<E>> void show(
            PrometheusRegistry registry, String name, String help, String label, E[] kinds, ToLongFunction<E> count) {
        CounterWithCallback.builder()
                .name(name)
                .help(help)
                .labelNames(label)
                .callback(counter -> {
                    for (var kind : kinds) {
                        counter.call(
                                (double) count.applyAsLong(kind), kind.name().toLowerCase(Locale.ROOT));
                    }
                })
                .register(registry);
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
