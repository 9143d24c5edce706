package ringwatch.serve.metrics;

import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import ringwatch.pipeline.check.Dispatcher;
import ringwatch.pipeline.check.Timeline;

/** Shows where the time of this node's own transfers went. Owned by the front loop. */
public final class Stages implements Dispatcher.Observer {
    private final Map<Timeline.Stage, DistributionDataPoint> stages = new EnumMap<>(Timeline.Stage.class);
    private final DistributionDataPoint whole;
    private final Counter headStarts;
    private final Tally<Timeline.Cause> timeouts;

    public Stages(PrometheusRegistry registry) {
        var meters = new Meters(registry);
        double[] bounds = {0.001, 0.002, 0.005, 0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.15, 0.5, 2};
        var seconds = meters.histogram(
                "ringwatch_stage_seconds",
                "Time that this node's transfers spent in each stage, and time to answer a whole request",
                "stage",
                bounds);
        for (var stage : Timeline.Stage.values()) {
            stages.put(stage, seconds.labelValues(stage.name().toLowerCase(Locale.ROOT)));
        }
        whole = seconds.labelValues("whole");
        headStarts = meters.counter(
                "ringwatch_head_starts_total",
                "This node's decided transfers whose searches began before their notice");
        timeouts = new Tally<>(
                meters,
                "ringwatch_timeouts_total",
                "This node's transfers that timed out, by where most of their time went",
                "cause",
                Timeline.Cause.values());
    }

    @Override
    public void onDecided(Timeline timeline) {
        if (timeline.hasHeadStart()) {
            headStarts.inc();
        }
        stages.forEach((stage, seconds) -> {
            if (timeline.hasEnded(stage)) {
                seconds.observe(Unit.nanosToSeconds(timeline.nanosIn(stage)));
            }
        });
    }

    @Override
    public void onTimedOut(Timeline.Cause cause) {
        timeouts.add(cause);
    }

    /** From any thread. */
    void onAnswered(long tookNanos) {
        whole.observe(Unit.nanosToSeconds(tookNanos));
    }
}
