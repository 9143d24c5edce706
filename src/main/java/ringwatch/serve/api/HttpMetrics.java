package ringwatch.serve.api;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import org.jspecify.annotations.Nullable;

/** What the server tells Prometheus of itself. Labels are route templates, so no client can add a series. */
final class HttpMetrics {
    private record Series(String route, int status, CounterDataPoint replies, DistributionDataPoint seconds) {}

    private final Counter replies;
    private final Histogram seconds;

    /** Nearly every reply is like the one before, and finding a series by its labels costs more than counting. */
    private volatile @Nullable Series last;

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
        if (!handled) {
            repliesOf(route, status).inc();
            return;
        }
        var series = last;
        if (series == null || series.status != status || !series.route.equals(route)) {
            series = new Series(route, status, repliesOf(route, status), seconds.labelValues(route));
            last = series;
        }
        series.replies.inc();
        series.seconds.observe(Unit.nanosToSeconds(System.nanoTime() - arrivedNanos));
    }

    private CounterDataPoint repliesOf(String route, int status) {
        return replies.labelValues(route, Integer.toString(status));
    }
}
