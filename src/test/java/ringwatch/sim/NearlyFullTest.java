package ringwatch.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import ringwatch.base.files.Volume;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Retention;
import ringwatch.pipeline.ingest.Outcome;
import ringwatch.pipeline.retention.Forgetting;

class NearlyFullTest {
    private static final Retention DOWN_TO_TWO_SECONDS = Retention.KEEP_ALL.withShortestEdges(2_000_000);
    private static final long LITTLE_BYTES = Volume.RESERVE_BYTES + (70 << 20);

    private final SimulatedCluster cluster = SimulatedCluster.withSeed(1);

    @BeforeEach
    void fill() {
        cluster.flood(100, ofSeconds(20));
        cluster.runFor(ofSeconds(22));
    }

    @Test
    void withAFloorItForgetsOldEdgesAndGoesOnAlsoWhenANodeDies() {
        cluster.retain(DOWN_TO_TWO_SECONDS);
        cluster.hosts.forEach(host -> host.edgeMemoryBytes = host.edgeMemoryUsed() * 13 / 10);

        cluster.flood(40, ofSeconds(60));
        for (int second = 0; second < 60; second++) {
            cluster.runFor(ofSeconds(1));
            assertThat(cluster.hosts).noneMatch(Host::isFull);
            if (second == 20) {
                cluster.faults.kill(cluster.leader());
            } else if (second == 23) {
                cluster.faults.healAll();
            }
        }

        assertThat(cluster.witness.cutoff.edges()).isPositive();
        assertThat(cluster.witness.cutoff.records()).isZero();
        assertThat(cluster.witness.byPosition.tailMap(cluster.witness.cutoff.edges()))
                .as("far more than the floor is kept")
                .hasSizeGreaterThan(800);
        assertThat(cluster.decide(cluster.leader(), cluster.openRing(4).closingLeg())
                        .reasons())
                .containsExactly(Reason.RING);
        cluster.hosts.forEach(host -> host.edgeMemoryBytes = Long.MAX_VALUE);
        cluster.healAndCheck();
    }

    @Test
    void atTheFloorOrWithoutOneEveryNodeSaysThatItIsFull() {
        cluster.flood(1, ofSeconds(11));
        cluster.hosts.subList(0, 3).forEach(host -> host.edgeMemoryBytes = 1000);
        cluster.runFor(ofSeconds(5));
        cluster.retain(Retention.KEEP_ALL.withShortestEdges(600_000_000));
        cluster.runFor(ofSeconds(5));

        assertThat(cluster.witness.cutoff.edges()).isZero();
        assertThat(cluster.hosts).allMatch(Host::isFull);
        assertThat(cluster.submit(cluster.hosts.getLast(), cluster.world.harmless()))
                .isInstanceOf(Outcome.Refused.class);
    }

    @Test
    void aNewFloorForgetsAtOnceOnlyOnANearlyFullClusterAndThePlanSaysHowMuch() {
        assertThat(planOf(DOWN_TO_TWO_SECONDS).forgetsAtOnce()).isFalse();
        cluster.hosts.subList(0, 3).forEach(host -> host.drive.freeBytes = LITTLE_BYTES);
        cluster.runFor(ofSeconds(5));

        var plan = planOf(DOWN_TO_TWO_SECONDS);
        assertThat(plan.forgetsAtOnce()).isTrue();
        assertThat(planOf(Retention.KEEP_ALL.withShortestEdges(600_000_000)).forgetsAtOnce())
                .isFalse();

        cluster.retain(DOWN_TO_TWO_SECONDS);
        cluster.runUntil("edges are forgotten", () -> cluster.witness.cutoff.edges() > 0);
        assertThat(cluster.witness.cutoff.edges()).isLessThanOrEqualTo(plan.edgesThrough());
        assertThat(planOf(Retention.KEEP_ALL.withShortestEdges(10_000_000)).forgetsAtOnce())
                .as("a higher floor")
                .isFalse();
    }

    @Test
    void memoryThatOtherProgramsTakeCostsNoEdgeUntilTheyKeepIt() {
        cluster.retain(DOWN_TO_TWO_SECONDS);
        for (var host : cluster.hosts.subList(0, 3)) {
            host.edgeMemoryBytes = 1000;
            host.lentMemoryBytes = 1 << 30;
        }
        cluster.onFlood(ofSeconds(10));
        cluster.runFor(ofSeconds(10));
        assertThat(cluster.hosts).allMatch(Host::isFull);
        assertThat(cluster.witness.cutoff.edges()).isZero();

        cluster.hosts.forEach(host -> host.lentMemoryBytes = 0);

        cluster.runUntil("edges are forgotten", () -> cluster.witness.cutoff.edges() > 0);
    }

    private Forgetting planOf(Retention wanted) {
        return cluster.ask(node -> node.controls().retention(_ -> wanted));
    }

    @Test
    void twoDisksThatOtherFilesFillCostNoEdgeButAThirdDoes() {
        cluster.retain(DOWN_TO_TWO_SECONDS);
        cluster.hosts.subList(0, 2).forEach(host -> host.drive.freeBytes = LITTLE_BYTES);
        cluster.runFor(ofSeconds(10));
        assertThat(cluster.witness.cutoff.edges()).isZero();

        cluster.hosts.get(2).drive.freeBytes = LITTLE_BYTES;

        cluster.runUntil("edges are forgotten", () -> cluster.witness.cutoff.edges() > 0);
    }

    @Test
    void nodesThatWereAddedAndHaveNotStartedAreNotShortOfRoom() {
        var hub = SimulatedCluster.withSeed(1, Shape.FIVE_NODES.withLatecomers(2));
        hub.flood(100, ofSeconds(5));
        hub.runFor(ofSeconds(8));
        hub.retain(DOWN_TO_TWO_SECONDS);
        hub.hosts.subList(5, 7).forEach(hub.faults::kill);
        new Operator(hub).addLatecomers();
        hub.runUntil("both are members", () -> hub.witness.placement().members().size() == 7);

        hub.hosts.getFirst().drive.freeBytes = LITTLE_BYTES;
        hub.runFor(ofSeconds(10));

        assertThat(hub.witness.cutoff.edges()).isZero();
    }
}
