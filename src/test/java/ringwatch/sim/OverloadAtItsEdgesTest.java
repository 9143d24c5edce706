package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import ringwatch.base.loop.Nanos;

/** An excess that is huge or slight, and machines whose answers are slow though nothing waits. */
class OverloadAtItsEdgesTest {
    private static final long SLOW_HOP_NANOS = Nanos.millis(4);

    @ParameterizedTest
    @CsvSource({"CHECKS, false, 90", "WRITERS, false, 90", "CHECKS, true, 75", "WRITERS, true, 75"})
    void tenTimesTheCapacityFromIdleKeepsItBusyAndInTimeAndSparesAQuietBank(
            Bottleneck bottleneck, boolean isSlow, int percentInTime) {
        assertThatTenTimesTooMuchIsRefused(bottleneck, isSlow, percentInTime, 31);
    }

    static void assertThatTenTimesTooMuchIsRefused(
            Bottleneck bottleneck, boolean isSlow, int percentInTime, long seed) {
        var cluster = isSlow ? slow(bottleneck, seed) : bottleneck.cluster(seed);
        var flood = new Banks(cluster);
        var quiet = new Banks(cluster);
        flood.linesPerRequest = 20;

        quiet.begin(Banks.ALL.subList(1, 2), bottleneck.percent(10), ofSeconds(4));
        flood.begin(Banks.ALL.subList(0, 1), 10 * bottleneck.capacity, ofSeconds(4));
        cluster.runFor(ofSeconds(6));
        flood.send(bottleneck.percent(60), ofSeconds(2));

        cluster.healAndCheck();
        var flooded = flood.between(2, 4);
        assertThat(flooded.inTime() + quiet.between(2, 4).inTime())
                .isGreaterThan(2L * bottleneck.percent(percentInTime));
        assertThat(flooded.timeoutShare()).as("share of timeouts").isLessThan(isSlow ? 0.01 : 0.001);
        assertThat(quiet.between(2, 4).refused()).isZero();
        assertThat(flood.between(6, 8).refused()).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void aLoadThatStaysAFifthAboveTheCapacityIsRefusedRatherThanTimedOut(Bottleneck bottleneck) {
        assertThatAFifthTooMuchIsRefused(bottleneck, 32);
    }

    static void assertThatAFifthTooMuchIsRefused(Bottleneck bottleneck, long seed) {
        var cluster = bottleneck.cluster(seed);
        var banks = new Banks(cluster);
        banks.linesPerRequest = 20;
        for (int percent = 85; percent < 120; percent += 5) {
            banks.send(bottleneck.percent(percent), ofSeconds(1));
        }

        banks.send(bottleneck.percent(120), ofSeconds(5));

        cluster.healAndCheck();
        assertThat(banks.between(7, 12).inTime()).isGreaterThan(5L * bottleneck.percent(87));
        assertThat(banks.between(7, 12).timeoutShare()).as("share of timeouts").isLessThan(0.001);
    }

    /** As when a balancer takes a node back. With so slight an excess, its share of the requests is no surge. */
    @Test
    void aNodeThatWasSentNothingDuringAnOverloadDoesNotLetInWhatTheOthersRefuse() {
        long timeouts = 0;
        long inTime = 0;
        for (int seed = 1; seed <= 6; seed++) {
            var cluster = Bottleneck.WRITERS.cluster(seed);
            var banks = new Banks(cluster);
            banks.linesPerRequest = 20;
            banks.nodes = cluster.hosts.subList(0, 4);
            banks.send(Bottleneck.WRITERS.percent(70), ofSeconds(2));
            banks.send(Bottleneck.WRITERS.percent(115), ofSeconds(5));

            banks.nodes = cluster.hosts;
            banks.send(Bottleneck.WRITERS.percent(115), ofSeconds(2));

            cluster.healAndCheck();
            timeouts += banks.between(7, 9).timeouts();
            inTime += banks.between(7, 9).inTime();
        }
        assertThat(timeouts).isLessThan(inTime / 100);
    }

    @ParameterizedTest
    @CsvSource({"CHECKS, 60, 1", "WRITERS, 60, 1", "CHECKS, 40, 100", "WRITERS, 40, 100"})
    void slowAnswersAndStallsRefuseNothingOfASteadyLoad(Bottleneck bottleneck, int percent, int linesPerRequest) {
        var cluster = slow(bottleneck, 33);
        var banks = new Banks(cluster);
        banks.linesPerRequest = linesPerRequest;

        for (int round = 0; round < 8; round++) {
            banks.send(bottleneck.percent(percent), ofMillis(cluster.scheduler.between(1000, 3000)));
            long stallNanos = Nanos.millis(cluster.scheduler.between(100, 200));
            cluster.hosts.stream()
                    .map(cluster.faults::freeze)
                    .toList()
                    .forEach(thaw -> cluster.scheduler.after(stallNanos, thaw));
        }

        cluster.healAndCheck();
        assertThat(banks.all().refused()).isZero();
    }

    /** A decision takes a dozen hops. */
    private static SimulatedCluster slow(Bottleneck bottleneck, long seed) {
        var cluster = bottleneck.cluster(seed);
        cluster.hosts.forEach(host -> cluster.faults.slowNetwork(host, SLOW_HOP_NANOS));
        return cluster;
    }
}
