package ringwatch.node.machine;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** Shows what a node's threads and sockets cost. */
final class MachineMetrics {
    private MachineMetrics() {}

    static void show(PrometheusRegistry registry, List<QueuedLoop> loops) {
        count(registry, "ringwatch_loop_wakeups", "Times that a loop woke from sleep", loops, QueuedLoop::wakeUps);
        count(
                registry,
                "ringwatch_loop_busy_seconds",
                "Time that a loop was awake",
                loops,
                loop -> Unit.nanosToSeconds(loop.busyNanos()));
        GaugeWithCallback.builder()
                .name("ringwatch_loop_queue_delay_seconds")
                .help("How long the oldest task in a loop's queue has waited")
                .labelNames("loop")
                .callback(gauge ->
                        loops.forEach(loop -> gauge.call(Unit.nanosToSeconds(loop.queueDelayNanos()), loop.name())))
                .register(registry);
    }

    static void show(PrometheusRegistry registry, SentCounts sent) {
        CounterWithCallback.builder()
                .name("ringwatch_mesh_packets")
                .help("Writes to the sockets of other nodes, without the log's, by the message that caused them")
                .labelNames("kind", "cause")
                .callback(counter -> sent.byKind().forEach((name, kind) -> {
                    for (var cause : SentCounts.Cause.values()) {
                        counter.call(
                                (double) kind.packets(cause), name, cause.name().toLowerCase(Locale.ROOT));
                    }
                }))
                .register(registry);
        count(registry, "ringwatch_mesh_frames", "Messages in those packets", sent, kind -> kind.frames);
        count(registry, "ringwatch_mesh_bytes", "Bytes in those packets, before TLS", sent, kind -> kind.bytes);
    }

    private static void count(
            PrometheusRegistry registry,
            String name,
            String help,
            List<QueuedLoop> loops,
            ToDoubleFunction<QueuedLoop> count) {
        CounterWithCallback.builder()
                .name(name)
                .help(help)
                .labelNames("loop")
                .callback(counter -> loops.forEach(loop -> counter.call(count.applyAsDouble(loop), loop.name())))
                .register(registry);
    }

    private static void count(
            PrometheusRegistry registry,
            String name,
            String help,
            SentCounts sent,
            Function<SentCounts.Kind, LongAdder> count) {
        CounterWithCallback.builder()
                .name(name)
                .help(help)
                .labelNames("kind")
                .callback(counter -> sent.byKind()
                        .forEach((label, kind) -> counter.call(count.apply(kind).doubleValue(), label)))
                .register(registry);
    }
}
