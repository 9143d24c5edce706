package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.pipeline.ingest.Outcome;

/** All three copies of a shard were down. Their nodes are back in the log long before they have replayed it. */
class ReturnFromAnOutageTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theFirstRingThatIsTakenAlertsWithinFiveSeconds(long seed) {
        var cluster = SimulatedCluster.withSeed(seed);
        var closing = cluster.openRing(3).closingLeg();
        var survivor = comeBackSlowly(cluster, holders(cluster)).getFirst();

        while (cluster.submit(survivor, closing) instanceof Outcome.Refused) {
            cluster.runFor(ofMillis(100));
        }
        long tookNanos = cluster.scheduler.now();
        cluster.runUntil("it alerts", () -> !cluster.alertsFor(closing).isEmpty());

        assertThat(cluster.scheduler.now() - tookNanos).isLessThan(Nanos.seconds(5));
        cluster.healAndCheck();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theSurvivorsAreReadyOnlyOnceOneCopyIsBack(long seed) {
        var cluster = SimulatedCluster.withSeed(seed);
        var survivors = comeBackSlowly(cluster, holders(cluster));

        cluster.runFor(ofSeconds(5));
        assertThat(survivors).allMatch(Host::isReady);
        assertThat(survivors).allMatch(host -> host.problemForClients().contains("No copy of some shard"));

        cluster.runFor(ofSeconds(8));
        assertThat(survivors).extracting(Host::problemForClients).containsOnly("");
        assertThat(cluster.decide(survivors.getFirst(), cluster.world.harmless())
                        .timedOut())
                .isFalse();
        cluster.healAndCheck();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void serviceReturnsWithTheLogIfTheSurvivorsHoldEveryShard(long seed) {
        var cluster = SimulatedCluster.withSeed(seed, LeadTest.FIVE_FOR_THE_LOG_AND_THREE);
        var survivors = comeBackSlowly(cluster, cluster.hosts.subList(0, 3));

        cluster.runFor(ofSeconds(3));

        assertThat(survivors).extracting(Host::problemForClients).containsOnly("");
        assertThat(cluster.decide(survivors.getLast(), cluster.world.harmless()).timedOut())
                .isFalse();
        cluster.healAndCheck();
    }

    private static List<Host> holders(SimulatedCluster cluster) {
        return cluster.witness.placement().copies().getFirst().stream()
                .map(cluster.hosts::get)
                .toList();
    }

    /** Gives the survivors. The first of the victims can write after 12 s, and the others after 20. */
    private static List<Host> comeBackSlowly(SimulatedCluster cluster, List<Host> victims) {
        var starts = victims.stream().map(cluster.faults::kill).toList();
        cluster.runFor(ofSeconds(3));
        starts.forEach(Runnable::run);
        cluster.runUntil(
                "they have started",
                () -> victims.stream().allMatch(host -> host.status().isPresent()));
        victims.forEach(
                host -> cluster.faults.stall(host, "write", Nanos.seconds(host == victims.getFirst() ? 12 : 20)));
        return cluster.hosts.stream().filter(host -> !victims.contains(host)).toList();
    }
}
