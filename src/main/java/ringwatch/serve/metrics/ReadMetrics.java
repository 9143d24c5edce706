package ringwatch.serve.metrics;

import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Objects;
import ringwatch.cluster.reads.Shards;

/** Shows what this node has asked of the shards' copies, its own included. */
public final class ReadMetrics {
    private ReadMetrics() {}

    public static void show(PrometheusRegistry registry, Shards shards) {
        Tally.show(
                registry,
                "ringwatch_question_messages",
                "Messages of questions to copies of shards",
                "why",
                Shards.Sent.values(),
                shards::messagesSent);
        CounterWithCallback.builder()
                .name("ringwatch_questions")
                .help("Questions in those messages")
                .callback(counter -> counter.call((double) shards.questionsSent()))
                .register(registry);
        CounterWithCallback.builder()
                .name("ringwatch_disk_waits")
                .help("Messages of checks' questions whose answers this node had to read from its disk")
                .callback(counter -> counter.call((double) shards.diskWaits()))
                .register(registry);
        GaugeWithCallback.builder()
                .name("ringwatch_strain_seconds")
                .help("How long a task has lately waited for its thread on this node")
                .callback(
                        gauge -> gauge.call(Unit.nanosToSeconds(shards.strains().ownNanos())))
                .register(registry);
        GaugeWithCallback.builder()
                .name("ringwatch_weight")
                .help("How many transfers this node wants for each that a node with room gets")
                .callback(gauge -> gauge.call(shards.strains().weight()))
                .register(registry);
        var seconds = Histogram.builder()
                .name("ringwatch_question_seconds")
                .help("Time that messages of checks' questions to other nodes took, whole and in parts")
                .labelNames("part")
                .classicOnly()
                .classicUpperBounds(
                        0.00025, 0.0005, 0.001, 0.002, 0.003, 0.004, 0.006, 0.008, 0.012, 0.016, 0.024, 0.04, 0.1)
                .withoutExemplars()
                .register(registry);
        var parts = new EnumMap<Shards.Wait, DistributionDataPoint>(Shards.Wait.class);
        for (var wait : Shards.Wait.values()) {
            parts.put(wait, seconds.labelValues(wait.name().toLowerCase(Locale.ROOT)));
        }
        shards.onWaits((wait, nanos) -> Objects.requireNonNull(parts.get(wait)).observe(Unit.nanosToSeconds(nanos)));
    }
}
