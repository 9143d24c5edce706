package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import ringwatch.base.loop.Nanos;

/**
 * Forty banks send to eleven graph nodes of uneven speed, beside five that keep the log. One node gets into trouble after a
 * second, and later comes back under the same load. Banks send to every node that is ready, however slow it is.
 */
class AnyOneNodeTest {
    private static final Shape ELEVEN_AND_FIVE = new Shape(16, 5, 15, ofMillis(500), ofMinutes(10));
    private static final int RATE = 500;

    enum Victim {
        LEADER,
        FOLLOWER,
        GRAPH_NODE
    }

    private SimulatedCluster cluster;
    private Banks banks;
    private Host victim;

    private void start(Victim which) {
        cluster = SimulatedCluster.withSeed(1, ELEVEN_AND_FIVE);
        cluster.hosts.forEach(host -> host.checkNanos = Nanos.micros(200 + 100 * (host.id % 3)));
        victim = switch (which) {
            case LEADER -> cluster.leader();
            case FOLLOWER -> cluster.hosts.get((cluster.leader().id + 1) % 5);
            case GRAPH_NODE -> cluster.hosts.getLast();
        };
        banks = new Banks(cluster);
        send(ofSeconds(1));
    }

    @ParameterizedTest
    @CsvSource({
        "LEADER, starved", "FOLLOWER, starved", "GRAPH_NODE, starved",
        "LEADER, far away", "FOLLOWER, far away", "GRAPH_NODE, far away"
    })
    void aSlowNodeCostsNoRefusalAndAllIsInTimeWithinTwoSeconds(Victim which, String how) {
        start(which);

        var cure = how.equals("starved")
                ? cluster.faults.starve(victim, 1 / 3.0)
                : cluster.faults.slowNetwork(victim, Nanos.millis(10));
        send(ofSeconds(4));

        assertThat(cluster.leader()).isNotSameAs(victim);
        cure.run();
        assertNoRefusalAndAllInTimeFrom(3);
    }

    @ParameterizedTest
    @CsvSource({
        "LEADER, killed", "FOLLOWER, killed", "GRAPH_NODE, killed",
        "LEADER, frozen", "FOLLOWER, frozen", "GRAPH_NODE, frozen"
    })
    void aLostNodeCostsNoRefusalAndUnderHalfAPercentOfAMinuteAndItsReturnNothing(Victim which, String how) {
        start(which);

        var cure = how.equals("killed") ? cluster.faults.kill(victim) : cluster.faults.freeze(victim);
        send(ofSeconds(2));
        cure.run();
        send(ofSeconds(2));

        assertThat(victim.isReady()).isTrue();
        assertNoRefusalAndAllInTimeFrom(2);
        assertThat(banks.all().timeouts()).isLessThan(60 * RATE / 200);
    }

    @ParameterizedTest
    @EnumSource
    void aPlannedRestartCostsNothing(Victim which) {
        start(which);
        cluster.log.handOverNanos = Nanos.millis(40);
        var process = victim.machine();

        cluster.faults.restartGently(victim);
        banks.nodes = banks.nodes.stream().filter(host -> !host.equals(victim)).toList();
        banks.send(RATE, ofMillis(100));
        send(ofSeconds(2));

        assertThat(process.isAlive()).isFalse();
        assertThat(victim.isReady()).isTrue();
        assertNoRefusalAndAllInTimeFrom(1);
    }

    @Test
    void nobodyNoticesACopyWhoseWriterStallsForTwoSeconds() {
        start(Victim.GRAPH_NODE);

        cluster.faults.stall(victim, "write", Nanos.seconds(2));
        send(ofSeconds(3));

        assertNoRefusalAndAllInTimeFrom(0);
    }

    /** It follows the log and gets its batches saved, so it is ready, and it is the least busy of all. */
    @Test
    void aNodeThatReachesNoCopyOfSomeShardHasOthersCheckItsTransfersAndChecksNoneOfTheirs() {
        start(Victim.GRAPH_NODE);
        var farSide = cluster.witness.placement().copies().stream()
                .filter(copies -> !copies.contains(victim.id))
                .findFirst()
                .orElseThrow();

        var cure = cluster.faults.cutOff(
                List.of(victim), farSide.stream().map(cluster.hosts::get).toList(), Faults.Way.BOTH);
        send(ofSeconds(3));

        assertThat(victim.isReady()).isTrue();
        cure.run();
        assertNoRefusalAndAllInTimeFrom(1.5);
    }

    private void send(Duration duration) {
        var step = ofMillis(100);
        for (long left = duration.dividedBy(step); left > 0; left--) {
            var graph = cluster.hosts.subList(ELEVEN_AND_FIVE.logOnly(), ELEVEN_AND_FIVE.nodes());
            banks.nodes = graph.stream().filter(Host::isReady).toList();
            banks.send(RATE, step);
        }
    }

    /** The checkers see to the alerts' five seconds. */
    private void assertNoRefusalAndAllInTimeFrom(double second) {
        cluster.healAndCheck();
        assertThat(banks.all().refused()).isZero();
        var after = banks.between(second, Double.POSITIVE_INFINITY);
        assertThat(after.inTime()).isGreaterThan(RATE).isEqualTo(after.tries());
    }
}
