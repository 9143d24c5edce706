package ringwatch.metrics;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLongArray;

/** A counter for each constant of an enum, all shown from the start. */
final class Tally<E extends Enum<E>> {
    private final AtomicLongArray counts;

    Tally(PrometheusRegistry registry, String name, String help, String label, E[] kinds) {
        counts = new AtomicLongArray(kinds.length);
        CounterWithCallback.builder()
                .name(name)
                .help(help)
                .labelNames(label)
                .callback(counter -> {
                    for (int i = 0; i < kinds.length; i++) {
                        counter.call((double) counts.get(i), kinds[i].name().toLowerCase(Locale.ROOT));
                    }
                })
                .register(registry);
    }

    @SuppressWarnings("EnumOrdinal") // It never leaves the process.
    void add(E kind) {
        counts.incrementAndGet(kind.ordinal());
    }
}
