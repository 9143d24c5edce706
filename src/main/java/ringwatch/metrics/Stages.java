package ringwatch.metrics;

import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import ringwatch.ledger.Change;

/** Times the stages of a transfer by following the first of each batch that this node sent. Owned by the front loop. */
final class Stages {
    private record Probe(long position, long savedNanos) {}

    private final DistributionDataPoint save;
    private final DistributionDataPoint announce;
    private final DistributionDataPoint check;
    private final DistributionDataPoint whole;
    private final ArrayDeque<Probe> unannounced = new ArrayDeque<>();
    private final Long2LongOpenHashMap announcedNanos = new Long2LongOpenHashMap();

    Stages(PrometheusRegistry registry) {
        var seconds = Histogram.builder()
                .name("ringwatch_stage_seconds")
                .help(
                        "Time to save a batch, to announce it, to check and decide its first transfer, and to answer a whole request")
                .labelNames("stage")
                .classicOnly()
                .classicUpperBounds(0.001, 0.002, 0.005, 0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.15, 0.5, 2)
                .withoutExemplars()
                .register(registry);
        save = seconds.labelValues("save");
        announce = seconds.labelValues("announce");
        check = seconds.labelValues("check");
        whole = seconds.labelValues("whole");
    }

    void onSaved(long position, long tookNanos, long nowNanos) {
        save.observe(Unit.nanosToSeconds(tookNanos));
        unannounced.add(new Probe(position, nowNanos));
    }

    void onAnnounced(Change.Announced notice, long nowNanos) {
        while (!unannounced.isEmpty() && unannounced.element().position <= notice.through()) {
            var probe = unannounced.remove();
            announce.observe(Unit.nanosToSeconds(nowNanos - probe.savedNanos));
            if (Arrays.binarySearch(notice.voids(), probe.position) < 0) {
                announcedNanos.put(probe.position, nowNanos);
            }
        }
    }

    void onDecided(long position, long nowNanos) {
        if (announcedNanos.containsKey(position)) {
            check.observe(Unit.nanosToSeconds(nowNanos - announcedNanos.remove(position)));
        }
    }

    /** From any thread. */
    void onAnswered(long tookNanos) {
        whole.observe(Unit.nanosToSeconds(tookNanos));
    }
}
