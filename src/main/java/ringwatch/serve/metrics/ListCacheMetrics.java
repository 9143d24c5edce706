package ringwatch.serve.metrics;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import ringwatch.pipeline.check.lists.ListCache;

/** Shows how many of other nodes' lists this one has cached, and how often they spare a question. */
public final class ListCacheMetrics {
    private ListCacheMetrics() {}

    public static void show(PrometheusRegistry registry, ListCache cache) {
        GaugeWithCallback.builder()
                .name("ringwatch_cached_lists")
                .help("Large lists of other nodes' shards in this node's memory")
                .labelNames("state")
                .callback(gauge -> {
                    gauge.call((double) cache.lists(true), "whole");
                    gauge.call((double) cache.lists(false), "loading");
                })
                .register(registry);
        GaugeWithCallback.builder()
                .name("ringwatch_cached_list_bytes")
                .help("The memory that those lists take")
                .callback(gauge -> gauge.call((double) cache.bytes()))
                .register(registry);
        Tally.show(
                registry,
                "ringwatch_large_list_probes",
                "Probes of other nodes' largest lists: those that the cache answered, and why not the rest",
                "answer",
                ListCache.Source.values(),
                cache::probes);
    }
}
