package ringwatch.serve.metrics;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.ToLongFunction;

/** Registers metrics. The labels name the values that go with each reading. None keeps exemplars. */
public record Meters(PrometheusRegistry registry) {
    public void gauge(String name, String help, DoubleSupplier value) {
        gauges(name, help, gauge -> gauge.call(value.getAsDouble()));
    }

    void gauges(String name, String help, Consumer<GaugeWithCallback.Callback> values, String... labels) {
        GaugeWithCallback.builder()
                .name(name)
                .help(help)
                .labelNames(labels)
                .callback(values)
                .register(registry);
    }

    /** For a count that is kept elsewhere. */
    void count(String name, String help, DoubleSupplier value) {
        counts(name, help, counter -> counter.call(value.getAsDouble()));
    }

    void counts(String name, String help, Consumer<CounterWithCallback.Callback> values, String... labels) {
        CounterWithCallback.builder()
                .name(name)
                .help(help)
                .labelNames(labels)
                .callback(values)
                .register(registry);
    }

    /** A count for each constant of an enum, all shown from the start. */
    <E extends Enum<E>> void tally(String name, String help, String label, E[] kinds, ToLongFunction<E> count) {
        Consumer<CounterWithCallback.Callback> values = counter -> {
            for (var kind : kinds) {
                counter.call((double) count.applyAsLong(kind), kind.name().toLowerCase(Locale.ROOT));
            }
        };
        counts(name, help, values, label);
    }

    public Counter counter(String name, String help, String... labels) {
        return Counter.builder()
                .name(name)
                .help(help)
                .labelNames(labels)
                .withoutExemplars()
                .register(registry);
    }

    public Histogram histogram(String name, String help, String label, double... upperBounds) {
        return Histogram.builder()
                .name(name)
                .help(help)
                .labelNames(label)
                .classicOnly()
                .classicUpperBounds(upperBounds)
                .withoutExemplars()
                .register(registry);
    }
}
