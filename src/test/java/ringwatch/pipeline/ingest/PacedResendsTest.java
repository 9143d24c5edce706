package ringwatch.pipeline.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import ringwatch.base.loop.Nanos;

/**
 * After a flood, our client offers its resends only as fast as they are answered. The simulator's banks do not, so these are the reports
 * of such a time. The cluster decides 10,000 a second as a rule, and 20,000 at best.
 */
class PacedResendsTest {
    private static final long SAVING_NANOS = Nanos.millis(14);

    private final ClusterLoad cluster = new ClusterLoad(0);
    private final LatencyTarget target = new LatencyTarget(cluster);
    private final Overload overload = new Overload(cluster, target);
    private long nowNanos;

    @BeforeEach
    void floodForFourSeconds() {
        run(10_000, 10_000, 0, 50, 0);
        overload.begin();
        run(4000, 20_000, 40_000, 75, 0);
    }

    @Test
    void aQueueSoonAfterSheddingIsNoDipOfTheSpeed() {
        run(2000, 15_000, 0, 50, 0);
        assertThat(overload.isShedding()).isFalse();

        run(400, 15_000, 0, 140, 1500);

        assertThat(overload.isShedding()).isTrue();
    }

    @Test
    void aLaterOneIsSatOut() {
        run(4000, 15_000, 0, 50, 0);

        run(1000, 15_000, 0, 140, 1500);

        assertThat(overload.isShedding()).isFalse();
    }

    private void run(int millis, int answeredPerSecond, int shedPerSecond, int latencyMillis, int overdue) {
        int periodsPerSecond = (int) (Nanos.seconds(1) / Admission.PERIOD_NANOS);
        int count = answeredPerSecond / periodsPerSecond;
        int shed = shedPerSecond / periodsPerSecond;
        var answers = new Load.Answers(count, 0, 0, count * Nanos.millis(latencyMillis), count * SAVING_NANOS);
        var demands = List.of(new Load.Demand("bank", count + shed, count + shed, count, 0));
        var load = new Load(answers, new Load.Queued(overdue, overdue, overdue), shed, 0, target.levels(), demands);
        for (long endNanos = nowNanos + Nanos.millis(millis); nowNanos < endNanos; ) {
            nowNanos += Admission.PERIOD_NANOS;
            cluster.hear(0, load, nowNanos);
            cluster.endPeriod(Admission.PERIOD_NANOS, nowNanos, true, false);
            overload.endPeriod(false, false, 1);
            target.endPeriod(overload.isTight(), false, overload.isShedding() && cluster.isFlooded());
        }
    }
}
