package ringwatch.serve.metrics;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import ringwatch.cluster.mesh.HardChecks;

/** Shows whose checks are hard on this node. The hub's own transfers have the empty sender. */
public final class HardCheckMetrics {
    private HardCheckMetrics() {}

    public static void show(
            PrometheusRegistry registry, Supplier<List<HardChecks>> now, Supplier<Map<String, Long>> totals) {
        GaugeWithCallback.builder()
                .name("ringwatch_unfinished_hard_checks")
                .help("Searches that proved hard, and run or wait on this node")
                .labelNames(Senders.LABEL)
                .callback(gauge -> now.get().forEach(hard -> gauge.call(hard.count(), hard.sender())))
                .register(registry);
        GaugeWithCallback.builder()
                .name("ringwatch_sender_over_quota")
                .help("1 while this node has so many of the sender's hard checks that its transfers are refused")
                .labelNames(Senders.LABEL)
                .callback(gauge -> now.get().forEach(hard -> gauge.call(hard.overQuota() ? 1 : 0, hard.sender())))
                .register(registry);
        CounterWithCallback.builder()
                .name("ringwatch_hard_checks_total")
                .help("Searches that proved hard on this node")
                .labelNames(Senders.LABEL)
                .callback(counter -> totals.get().forEach((sender, count) -> counter.call((double) count, sender)))
                .register(registry);
    }
}
