package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Reason;

/** Searches use the time that their transfers spend in the log. */
class HeadStartsTest {
    private static final Shape TWELVE_NODES = new Shape(12, 0, 24, ofMillis(500), ofMinutes(10));

    /** With hops this slow, the rounds of the longest ring do not fit between its notice and its deadline. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aRingOfEightIsHeldInTimeOnASlowNetwork(long seed) {
        var cluster = SimulatedCluster.withSeed(seed, TWELVE_NODES);
        var ring = cluster.openRing(8);
        cluster.hosts.forEach(host -> cluster.faults.slowNetwork(host, Nanos.millis(7)));
        cluster.runFor(ofSeconds(2));

        assertThat(cluster.decide(cluster.hosts.getLast(), ring.closingLeg()).reasons())
                .containsExactly(Reason.RING);
        cluster.healAndCheck();
    }
}
