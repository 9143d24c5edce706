package ringwatch.serve.metrics;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.function.Supplier;
import ringwatch.store.EdgeMemory;

/** Shows how much of the edges is in memory, and how often the rest is read. */
public final class EdgeMetrics {
    private EdgeMetrics() {}

    public static void show(PrometheusRegistry registry, Supplier<EdgeMemory> memory) {
        GaugeWithCallback.builder()
                .name("ringwatch_edge_memory_bytes")
                .help("The memory that this node's own edges take")
                .labelNames("use")
                .callback(gauge -> {
                    var now = memory.get();
                    gauge.call((double) now.wholeBytes(), "whole");
                    gauge.call((double) now.summaryBytes(), "summaries");
                    gauge.call((double) now.cacheBytes(), "cache");
                })
                .register(registry);
        GaugeWithCallback.builder()
                .name("ringwatch_cold_edge_bytes")
                .help("The files of edges that do not fit in memory")
                .callback(gauge -> gauge.call((double) memory.get().coldBytes()))
                .register(registry);
        CounterWithCallback.builder()
                .name("ringwatch_edge_disk_reads")
                .help("Reads of lists from those files")
                .callback(counter -> counter.call((double) memory.get().diskReads()))
                .register(registry);
    }
}
