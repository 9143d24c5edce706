package ringwatch.sim;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes answer, but their checkpoints never end. Besides what each story asserts, every checker watches it. */
class HungDisksTest {
    private static final Duration EVERY = ofSeconds(5);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeWhoseDiskHangsBecomesUnreadyAndIsRebuiltAndPinsTheLogNoLonger(boolean leads) {
        var cluster = SimulatedCluster.withSeed(1, new Shape(6, 0, 8, EVERY, ofSeconds(140)));
        var ring = cluster.openRing(6);
        cluster.awaitTrim();
        var hung = leads ? cluster.leader() : cluster.followers().getFirst();
        var shards = cluster.witness.placement().shardsOf(hung.id);

        cluster.faults.hangUpkeep(hung);
        cluster.runFor(ofSeconds(125));
        assertThat(hung.status().orElseThrow().problem()).contains("no checkpoint");
        assertThat(cluster.leader()).isNotEqualTo(hung);
        assertThat(cluster.witness.placement().shardsOf(hung.id)).isEqualTo(shards);

        cluster.runFor(ofSeconds(15));
        cluster.awaitTrim();
        assertThat(cluster.witness.placement().shardsOf(hung.id).isEmpty()).isTrue();
        assertThat(cluster.log.seats()).doesNotContain(hung.id);

        cluster.faults.healAll();
        cluster.runUntil(
                "it has shards again",
                () -> !cluster.witness.placement().shardsOf(hung.id).isEmpty());
        cluster.save(List.of(ring.closingLeg()));
        cluster.healAndCheck();
        assertThat(cluster.alertsFor(ring.closingLeg())).hasSize(1);
    }

    @Test
    void whenAllGraphNodesHangAlikeNoneIsGivenUp() {
        var cluster = SimulatedCluster.withSeed(1, new Shape(7, 4, 4, ofSeconds(30), ofSeconds(1)));
        cluster.runFor(ofSeconds(50));
        var before = cluster.witness.placement();

        before.holders().forEach(node -> cluster.faults.hangUpkeep(cluster.hosts.get(node)));
        cluster.runFor(ofMinutes(3));

        assertThat(cluster.hosts).allMatch(Host::isReady);
        assertThat(cluster.witness.placement()).isEqualTo(before);
    }
}
