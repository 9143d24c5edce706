package ringwatch.serve.api;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;

/** What the server tells Prometheus of itself. Labels are route templates, so no client can add a series. */
final class HttpMetrics {
    private final Counter replies;
    private final Histogram seconds;

    HttpMetrics(PrometheusRegistry registry, Budget budget) {
        replies = Counter.builder()
                .name("ringwatch_http_replies_total")
                .help("Replies, by route and status")
                .labelNames("route", "status")
                .withoutExemplars()
                .register(registry);
        seconds = Histogram.builder()
                .name("ringwatch_http_handling_seconds")
                .help("Time from a request having been read to its reply being ready")
                .labelNames("route")
                .classicOnly()
                .classicUpperBounds(0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.15, 0.5, 2, 10)
                .withoutExemplars()
                .register(registry);
        GaugeWithCallback.builder()
                .name("ringwatch_http_free_memory_bytes")
                .help("What is left of the memory for open requests and unsent replies")
                .callback(gauge -> gauge.call((double) budget.freeBytes()))
                .register(registry);
    }

    void onReply(String route, int status, boolean handled, long arrivedNanos) {
        replies.labelValues(route, Integer.toString(status)).inc();
        if (handled) {
            seconds.labelValues(route).observe(Unit.nanosToSeconds(System.nanoTime() - arrivedNanos));
        }
    }
}
