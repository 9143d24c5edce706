package ringwatch.serve.metrics;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.List;
import java.util.stream.Stream;

/** The one label under which a metric may name a bank, and the metrics as those see them who may not know which. */
public final class Senders {
    public static final String LABEL = "sender";

    private Senders() {}

    /** A counter or gauge that has the label becomes its sum. Any other kind that has it is left out. */
    public static MetricSnapshots addedUp(MetricSnapshots metrics) {
        return new MetricSnapshots(metrics.stream()
                .flatMap(metric -> namesSenders(metric) ? sumOf(metric) : Stream.of(metric))
                .toList());
    }

    private static boolean namesSenders(MetricSnapshot metric) {
        return metric.getDataPoints().stream()
                .anyMatch(point -> point.getLabels().contains(LABEL));
    }

    private static Stream<MetricSnapshot> sumOf(MetricSnapshot metric) {
        return switch (metric) {
            case CounterSnapshot counter -> {
                double sum = counter.getDataPoints().stream()
                        .mapToDouble(CounterDataPointSnapshot::getValue)
                        .sum();
                var point = CounterDataPointSnapshot.builder().value(sum).build();
                yield Stream.of(new CounterSnapshot(metric.getMetadata(), List.of(point)));
            }
            case GaugeSnapshot gauge -> {
                double sum = gauge.getDataPoints().stream()
                        .mapToDouble(GaugeDataPointSnapshot::getValue)
                        .sum();
                var point = GaugeDataPointSnapshot.builder().value(sum).build();
                yield Stream.of(new GaugeSnapshot(metric.getMetadata(), List.of(point)));
            }
            default -> Stream.empty();
        };
    }
}
