package ringwatch.pipeline.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import ringwatch.KnownBug;
import ringwatch.base.loop.Nanos;

/** One node's limit at rates that the simulator cannot reach. The node stands for the whole cluster, and is never short of demand. */
class ConcurrencyLimitTest {
    private static final int PERIODS_PER_SECOND = (int) (Nanos.seconds(1) / Admission.PERIOD_NANOS);

    private final ClusterLoad cluster = new ClusterLoad(0);
    private final LatencyTarget target = new LatencyTarget(cluster);
    private final ConcurrencyLimit limit = new ConcurrencyLimit(cluster, target);
    private long nowNanos;

    /** So many a second get in beyond the limit, as senders within their share do. */
    private int passingPerSecond;

    @Test
    void itMakesRoomForAHundredAndFortyThousandASecondInTwoSeconds() {
        assertThat(run(2, 140_000, 40, 0, false)).isEqualTo(140_000);
    }

    /** Each answer takes half again as long, and a twentieth are late however few are in flight. */
    @Test
    void sheddingLeavesRoomForTheUsualLoadOnHostsThatHaveTurnedNoisy() {
        run(10, 60_000, 50, 0, false);

        assertThat(run(30, 60_000, 75, 0.05, true)).isEqualTo(60_000);
    }

    @Test
    void aFloodOnSuchHostsIsCutToNoLessThanFourFifthsOfTheBestRate() {
        run(10, 60_000, 50, 0, false);

        assertThat(run(10, 180_000, 55, 0.01, true)).isGreaterThan(48_000);
    }

    @Test
    void afterADipOfASecondThereIsAtOnceRoomForTheWholeLoad() {
        run(10, 60_000, 50, 0, false);

        run(1, 60_000, 150, 0.9, false);

        assertThat(limit.size()).isGreaterThan(60_000 * 50 / 1000);
    }

    /** As on cold code after a power cut. */
    @Test
    void afterHalfAMinuteOfLateAnswersTheWholeLoadIsLetInWithinFiveSeconds() {
        run(2, 10_000, 50, 0, false);
        passingPerSecond = 9_000;
        run(30, 30_000, 150, 0.9, true);
        assertThat(run(5, 30_000, 50, 0, true)).isEqualTo(30_000);
    }

    @Test
    @KnownBug(
            value = "Late answers count as no capacity, so a slow log shrinks the limit",
            failsWith = "the rate let in")
    void aLogThatMakesAllLateForTenSecondsLeavesRoomForTheWholeLoad() {
        run(10, 30_000, 50, 0, false);
        assertThat(run(10, 30_000, 150, 1, false)).as("the rate let in").isEqualTo(30_000);
    }

    /** Twice the usual load is less than the cluster was seen to decide, so it is no flood. */
    @Test
    void anOverloadWellAboveTheUsualLoadKeepsTheTargetWellUnderTheDeadline() {
        run(10, 30_000, 50, 0, false);
        run(2, 70_000, 50, 0, true);
        run(2, 90_000, 70, 0.02, true);
        assertThat(target.nanos()).isLessThanOrEqualTo(Nanos.millis(100));
        assertThat(target.toleratedLateShare()).isZero();
    }

    /** Gives the rate of the last period. The log takes four fifths of the latency, which no load changes. */
    private int run(int seconds, int perSecond, int latencyMillis, double lateShare, boolean isShedding) {
        long latencyNanos = Nanos.millis(latencyMillis);
        int offered = perSecond / PERIODS_PER_SECOND;
        int count = 0;
        for (int period = 0; period < seconds * PERIODS_PER_SECOND; period++) {
            count = (int) Math.min(offered, limit.size() * Admission.PERIOD_NANOS / latencyNanos);
            count = Math.max(count, passingPerSecond / PERIODS_PER_SECOND);
            int inFlight = (int) (count * latencyNanos / Admission.PERIOD_NANOS);
            limit.onUsed(inFlight);
            for (int answer = 0; answer < count; answer++) {
                limit.onAnswer(inFlight, latencyNanos, latencyNanos * 4 / 15, 0);
            }
            int late = (int) (lateShare * count);
            var answers = new Load.Answers(count, late, late, count * latencyNanos, count * latencyNanos * 4 / 15);
            var demand = new Load.Demand("bank", offered, offered, count, 0);
            nowNanos += Admission.PERIOD_NANOS;
            cluster.hear(
                    0,
                    new Load(answers, new Load.Queued(offered - count, 0, 0), 0, 0, target.levels(), List.of(demand)),
                    nowNanos);
            cluster.endPeriod(Admission.PERIOD_NANOS, nowNanos, isShedding && target.isKept(), false);
            target.endPeriod(isShedding, false, isShedding && cluster.isFlooded());
            limit.endPeriod(inFlight, isShedding);
        }
        return count * PERIODS_PER_SECOND;
    }
}
