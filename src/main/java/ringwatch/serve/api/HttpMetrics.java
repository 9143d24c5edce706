package ringwatch.serve.api;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import org.jspecify.annotations.Nullable;
import ringwatch.serve.metrics.Meters;

/** What the server tells Prometheus of itself. Labels are route templates, so no client can add a series. */
final class HttpMetrics {
    private record Series(String route, int status, CounterDataPoint replies, DistributionDataPoint seconds) {}

    private final Counter replies;
    private final Histogram seconds;

    /** Nearly every reply is like the one before, and finding a series by its labels costs more than counting. */
    private volatile @Nullable Series last;

    HttpMetrics(PrometheusRegistry registry, Budget budget) {
        var meters = new Meters(registry);
        replies = meters.counter("ringwatch_http_replies_total", "Replies, by route and status", "route", "status");
        double[] bounds = {0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.15, 0.5, 2, 10};
        seconds = meters.histogram(
                "ringwatch_http_handling_seconds",
                "Time from a request having been read to its reply being ready",
                "route",
                bounds);
        meters.gauge(
                "ringwatch_http_free_memory_bytes",
                "What is left of the memory for open requests and unsent replies",
                budget::freeBytes);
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
