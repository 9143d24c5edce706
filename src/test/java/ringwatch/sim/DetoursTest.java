package ringwatch.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Retention;
import ringwatch.pipeline.ingest.Outcome;

/** A node finds a route to the leader however long its round trips are, and keeps none that is dead. */
class DetoursTest {
    private SimulatedCluster cluster;
    private Host leader;
    private Host node;
    private Host goBetween;

    private void start(long seed) {
        cluster = SimulatedCluster.withSeed(seed, Shape.FIVE_NODES);
        cluster.runFor(ofSeconds(1));
        leader = cluster.leader();
        node = cluster.followers().getFirst();
        goBetween = cluster.followers().getLast();
    }

    @ParameterizedTest
    @CsvSource({"1, 35", "2, 50", "3, 120"})
    void aFarNodeLeavesADetourWhoseMemberHasFrozen(long seed, long roundTripMillis) {
        start(seed);
        takeTheDetour();

        cluster.faults.slowNetwork(node, Nanos.millis(roundTripMillis));
        cluster.faults.freeze(goBetween);

        assertThatTheNodeServes();
    }

    @ParameterizedTest
    @CsvSource({"1, 35", "2, 50", "3, 120"})
    void aFarNodeFindsADetour(long seed, long roundTripMillis) {
        start(seed);

        cluster.faults.slowNetwork(node, Nanos.millis(roundTripMillis));
        cluster.runFor(ofMillis(500));
        cluster.faults.cutOff(List.of(node), List.of(leader), Faults.Way.BOTH);

        assertThatTheNodeServes();
    }

    /** The leader hears the node directly, but none of its answers gets back. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aNodeThatIsAnsweredByNoRouteSendsDirectly(long seed) {
        start(seed);
        takeTheDetour();
        var transfer = cluster.world.harmless();

        cluster.faults.cutOff(List.of(node), List.of(leader), Faults.Way.INCOMING);
        cluster.faults.cutOff(List.of(node), cluster.followers(), Faults.Way.OUTGOING);
        cluster.clients.submitOnce(node, List.of(transfer), _ -> {});
        cluster.runFor(ofSeconds(1));

        assertThat(cluster.clients.outcomes(transfer.id())).singleElement().isInstanceOf(Outcome.Decided.class);
        assertThat(cluster.leader()).isSameAs(leader);
        cluster.healAndCheck();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aMemberThatWakesPassesOnNoTransferThatARetentionHasForgottenMeanwhile(long seed) {
        start(seed);
        cluster.retain(new Retention(8_000_000, 8_000_000));
        var others = cluster.hosts.stream().filter(host -> host.id != goBetween.id);
        cluster.faults.cutOff(List.of(node), others.toList(), Faults.Way.OUTGOING);
        cluster.decide(node, cluster.world.harmless());
        var transfer = cluster.world.harmless();

        var thaw = cluster.faults.freeze(goBetween);
        assertThat(cluster.submit(node, transfer)).isInstanceOf(Outcome.Unknown.class);
        cluster.decide(leader, transfer);
        cluster.runFor(ofSeconds(12));
        thaw.run();
        cluster.runFor(ofSeconds(3));

        assertThat(cluster.witness.usesSince(0, transfer.id())).hasSize(1);
        cluster.decide(node, cluster.world.harmless());
        cluster.healAndCheck();
    }

    /** For a moment the node reaches nobody else. */
    private void takeTheDetour() {
        var others = cluster.hosts.stream().filter(host -> host.id != goBetween.id);
        var cure = cluster.faults.cutOff(List.of(node), others.toList(), Faults.Way.OUTGOING);
        cluster.decide(node, cluster.world.harmless());
        cure.run();
    }

    private void assertThatTheNodeServes() {
        var banks = new Banks(cluster);
        banks.nodes = List.of(node);
        banks.send(20, ofSeconds(5));
        cluster.runFor(ofSeconds(1));

        assertThat(banks.underWay).isZero();
        assertThat(banks.between(2, 5).tries()).isPositive();
        assertThat(banks.between(2, 5).refused()).isZero();
        assertThat(cluster.leader()).isSameAs(leader);
        cluster.healAndCheck();
    }
}
