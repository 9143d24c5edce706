package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.loop.Nanos;

/** On real machines a flood takes the processors from the loops, so its queues show late, and then age as those of a stall do. */
class FloodThatLooksLikeAStallTest {
    /** The first wave makes no queue, so the second is no more than the cluster has lately been offered. */
    @ParameterizedTest
    @CsvSource({"check", "write", "front"})
    void aFloodDoesNotPassForTheUsualRate(String loop) {
        assertThatAFloodDoesNotPassForTheUsualRate(loop, 41);
    }

    static void assertThatAFloodDoesNotPassForTheUsualRate(String loop, long seed) {
        var cluster = SimulatedCluster.withSeed(seed);
        var flood = new Banks(cluster);
        flood.linesPerRequest = 100;
        cluster.onFlood(ofSeconds(3));
        flood.begin(Banks.ALL.subList(0, 1), 2_000_000, ofMillis(10));
        cluster.runFor(ofMillis(300));

        cluster.hosts.forEach(host -> cluster.faults.stall(host, loop, Nanos.millis(600)));
        flood.begin(Banks.ALL.subList(0, 1), 40_000, ofMillis(400));

        cluster.runFor(ofSeconds(2));
        cluster.healAndCheck();
        assertThat(flood.between(0.3, 3).timeouts()).isLessThan(2000);
    }

    /** Next to nothing is decided in time, so a share of that would be less than the light bank sends. */
    @Test
    void aLightBankIsNotRefusedBesideIt() {
        var cluster = Bottleneck.CHECKS.cluster(41);
        var flood = new Banks(cluster);
        var light = new Banks(cluster);
        flood.linesPerRequest = 100;
        light.begin(Banks.ALL.subList(1, 2), Bottleneck.CHECKS.percent(5), ofSeconds(6));
        cluster.runFor(ofSeconds(2));

        flood.begin(Banks.ALL.subList(0, 1), 3 * Bottleneck.CHECKS.capacity, ofSeconds(2));
        for (int round = 0; round < 4; round++) {
            cluster.hosts.forEach(host -> cluster.faults.stall(host, "front", Nanos.millis(400)));
            cluster.runFor(ofMillis(500));
        }

        cluster.runFor(ofSeconds(2));
        cluster.healAndCheck();
        assertThat(flood.all().refused()).isPositive();
        assertThat(light.all().refused()).isZero();
    }
}
